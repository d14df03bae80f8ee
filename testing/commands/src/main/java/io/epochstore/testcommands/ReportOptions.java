package io.epochstore.testcommands;

import io.epochstore.harness.report.JsonFiles;
import io.epochstore.harness.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a report goes. */
final class ReportOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the report, which is also printed.")
    private @Nullable Path file;

    /** Prints and stores {@code report}, and returns the command's exit code. */
    int publishReport(Report report) throws IOException {
        command.commandLine().getOut().println(JsonFiles.formatValue(report));
        PrintWriter errors = command.commandLine().getErr();
        report.violationExamples().forEach(example -> errors.println("Violation " + example));
        report.invalidReasons().forEach(reason -> errors.println("The performance figures are invalid: " + reason));
        if (file != null) {
            JsonFiles.writeValue(file, report);
        }
        return toExitCode(report.violationCount());
    }

    static int toExitCode(long violationCount) {
        return violationCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
