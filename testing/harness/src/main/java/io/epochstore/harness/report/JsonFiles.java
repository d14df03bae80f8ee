package io.epochstore.harness.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Stores reports, and the results that separate benchmark processes exchange. */
public final class JsonFiles {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    private JsonFiles() {}

    public static String formatValue(Object value) throws IOException {
        return JSON.writeValueAsString(value);
    }

    public static <T> T parseValue(String text, Class<T> type) throws IOException {
        return JSON.readValue(text, type);
    }

    public static void writeValue(Path file, Object value) throws IOException {
        Files.writeString(file, formatValue(value) + "\n");
    }

    public static <T> List<T> readValues(List<Path> files, Class<T> type) throws IOException {
        List<T> values = new ArrayList<>();
        for (Path file : files) {
            values.add(readValue(file, type));
        }
        return values;
    }

    public static <T> T readValue(Path file, Class<T> type) throws IOException {
        try {
            return JSON.readValue(file.toFile(), type);
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "%s is not a %s: %s".formatted(file, type.getSimpleName(), e.getOriginalMessage()), e);
        }
    }
}
