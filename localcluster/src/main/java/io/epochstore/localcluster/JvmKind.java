package io.epochstore.localcluster;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the JVM options and class path of a child process, as {@code bin/epochstore} does for its own. */
enum JvmKind {
    NODE("conf/node.jvm-options", "epochstore.nodeAotOption"),
    TOOL("conf/tool.jvm-options", "epochstore.toolAotOption");

    /** The launcher sets this system property to the options for {@code EPOCHSTORE_MEMORY_MB}, separated by spaces. */
    private static final String NODE_MEMORY_PROPERTY = "epochstore.nodeMemoryOptions";

    private final String optionsFile;

    /** The launcher sets this system property to the option that uses or creates an AOT cache. */
    private final String aotProperty;

    JvmKind(String optionsFile, String aotProperty) {
        this.optionsFile = optionsFile;
        this.aotProperty = aotProperty;
    }

    String getOptionsFile() {
        return optionsFile;
    }

    /** A node omits the test tools, which a built installation keeps in {@code lib/testing}. */
    String selectClassPath(String toolClassPath) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(toolClassPath)
                .filter(entry ->
                        this == TOOL || !Path.of(entry).resolveSibling("").endsWith("lib/testing"))
                .collect(Collectors.joining(File.pathSeparator));
    }

    List<String> resolveOptions(Path home) {
        String memoryOptions = this == NODE ? System.getProperty(NODE_MEMORY_PROPERTY, "") : "";
        return Stream.concat(
                        Stream.of("@" + home.resolve(optionsFile), System.getProperty(aotProperty, "")),
                        Splitter.on(' ').splitToStream(memoryOptions))
                .filter(option -> !option.isEmpty())
                .toList();
    }
}
