package io.epochstore.testcommands;

import io.epochstore.harness.workload.Workload;
import io.epochstore.harness.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A workload file, and overrides of its fields. */
final class WorkloadOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    // Optional for the parser, which would otherwise require it in front of each subcommand of bench.
    @Parameters(index = "0", arity = "0..1", paramLabel = "WORKLOAD", description = "The workload file.")
    private @Nullable Path file;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the workload's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--set",
            paramLabel = "FIELD=VALUE",
            description = "Replaces a field of the workload, such as faults=[].")
    private @Nullable Map<String, String> fields;

    Workload parseWorkload() {
        if (file == null) {
            throw new ParameterException(command.commandLine(), "Missing required parameter: 'WORKLOAD'");
        }
        Map<String, String> overrides = new LinkedHashMap<>(fields == null ? Map.of() : fields);
        if (seed != null) {
            overrides.put("seed", seed.toString());
        }
        return WorkloadParser.parseFile(file, overrides);
    }
}
