package io.epochstore.testcommands;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The settings in which the nodes of a run differ from their defaults. */
final class NodeSettingOptions {
    @Option(
            names = "--node-setting",
            paramLabel = "NAME=VALUE",
            description = "Starts each node with --NAME=VALUE instead of that setting's default. Repeatable.")
    private Map<String, String> settings = new LinkedHashMap<>();

    List<String> toNodeOptions() {
        return settings.entrySet().stream()
                .map(setting -> "--" + setting.getKey() + "=" + setting.getValue())
                .toList();
    }
}
