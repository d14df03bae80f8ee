package io.epochstore.harness.cluster;

import java.nio.file.Path;
import java.util.List;

/** Selects the JVM options of a child process, as {@code bin/epochstore} does for its own. */
enum JvmKind {
    NODE("conf/node.jvm-options", "epochstore.nodeAotOption"),
    TOOL("conf/tool.jvm-options", "epochstore.toolAotOption");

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

    List<String> resolveOptions(Path home) {
        String fileOption = "@" + home.resolve(optionsFile);
        String aotOption = System.getProperty(aotProperty, "");
        return aotOption.isEmpty() ? List.of(fileOption) : List.of(fileOption, aotOption);
    }
}
