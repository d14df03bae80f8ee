package io.epochstore.cli.output;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result as text or, with its option, as JSON. */
public final class ResultPrinter {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print one JSON object per line.")
    private boolean json;

    public boolean isJson() {
        return json;
    }

    /** Prints {@code text}, or {@code value} as JSON. */
    public void printResult(Object value, String text) {
        PrintWriter output = command.commandLine().getOut();
        output.println(json ? Json.MAPPER.valueToTree(value).toString() : text);
        checkState(!StandardOutput.hasFailed(output), StandardOutput.FAILURE_MESSAGE);
    }

    /** Prints {@code text} on standard error, for what a command knows long before its result. */
    public void printProgress(String text) {
        PrintWriter error = command.commandLine().getErr();
        error.println(text);
        error.flush();
    }

    /** Returns all fields of {@code message}. Unlike protobuf's own JSON mapping, it keeps 64-bit integers as numbers. */
    public static Map<String, Object> toFieldMap(Message message) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            fields.put(field.getJsonName(), toJsonValue(message.getField(field)));
        }
        return fields;
    }

    private static Object toJsonValue(Object value) {
        return switch (value) {
            case Message message -> toFieldMap(message);
            case List<?> elements ->
                elements.stream().map(ResultPrinter::toJsonValue).toList();
            default -> value;
        };
    }

    /** Defers loading Jackson until a command prints JSON. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper();
    }
}
