package io.epochstore.harness.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/** Reads workload files. Every failure is a {@link WorkloadException} that names the offending field or position. */
public final class WorkloadParser {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL))
            .build();

    private WorkloadParser() {}

    /**
     * Reads the workload in {@code file}.
     *
     * @param overrides replacements for top-level fields; each value is JSON, or else is taken as a string
     */
    public static Workload parseFile(Path file, Map<String, String> overrides) {
        try {
            return convertTree(JSON.readTree(file.toFile()), overrides, file);
        } catch (JsonProcessingException e) {
            throw new WorkloadException(file + ": " + describeError(e), e);
        } catch (WorkloadException e) {
            throw new WorkloadException(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new WorkloadException("cannot read the workload: " + e.getMessage(), e);
        }
    }

    /** Parses a workload from JSON text. */
    public static Workload parseText(String json) {
        try {
            return convertTree(JSON.readTree(json), Map.of(), Path.of("workload.json"));
        } catch (JsonProcessingException e) {
            throw new WorkloadException(describeError(e), e);
        }
    }

    private static Workload convertTree(JsonNode tree, Map<String, String> overrides, Path file)
            throws JsonProcessingException {
        if (!(tree instanceof ObjectNode object)) {
            throw new WorkloadException("a workload must be a JSON object");
        }
        overrides.forEach((field, value) -> object.set(field, parseOverride(value)));
        rejectUnknownFields(object, Workload.class, "");
        String payloadFile = object.path("payloadFile").asText("");
        if (!payloadFile.isEmpty()) {
            object.put("payloadFile", checkPayloadFile(file.resolveSibling(payloadFile)));
        }
        return JSON.treeToValue(object, Workload.class);
    }

    /** Returns the absolute path of {@code file}, which must be a gzip file with content. */
    private static String checkPayloadFile(Path file) {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            if (input.read() < 0) {
                throw new WorkloadException("payloadFile " + file + " has no content");
            }
            return file.toRealPath().toString();
        } catch (IOException e) {
            throw new WorkloadException("cannot read payloadFile " + file + " as a gzip file: " + e, e);
        }
    }

    private static JsonNode parseOverride(String value) {
        try {
            return JSON.readValue(value, JsonNode.class);
        } catch (JsonProcessingException _) {
            return TextNode.valueOf(value);
        }
    }

    /** Jackson reports unknown fields only after construction, where a misspelled field fails as an absent one. */
    private static void rejectUnknownFields(JsonNode object, Class<?> recordType, String path) {
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            RecordComponent component = Arrays.stream(recordType.getRecordComponents())
                    .filter(candidate -> candidate.getName().equals(field.getKey()))
                    .findFirst()
                    .orElseThrow(() -> new WorkloadException("unknown field '" + path + field.getKey() + "'"));
            if (component.getGenericType() instanceof ParameterizedType listType
                    && listType.getActualTypeArguments()[0] instanceof Class<?> elementType) {
                for (int index = 0; index < field.getValue().size(); index++) {
                    rejectUnknownFields(field.getValue().path(index), elementType, field.getKey() + "[" + index + "].");
                }
            }
        }
    }

    private static String describeError(JsonProcessingException error) {
        String message = error.getCause() instanceof WorkloadException cause
                ? String.valueOf(cause.getMessage())
                : error.getOriginalMessage();
        StringBuilder path = new StringBuilder();
        if (error instanceof JsonMappingException mapping) {
            for (JsonMappingException.Reference step : mapping.getPath()) {
                path.append(step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName());
            }
        }
        if (!path.isEmpty()) {
            return path.substring(1) + ": " + message;
        }
        JsonLocation location = error.getLocation();
        return location == null || location.getLineNr() < 1
                ? message
                : "line %d, column %d: %s".formatted(location.getLineNr(), location.getColumnNr(), message);
    }
}
