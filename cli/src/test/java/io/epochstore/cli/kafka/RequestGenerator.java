package io.epochstore.cli.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/** Generates requests from Kafka's schemas. Most values are plausible for their field, so that a request passes the first checks. */
record RequestGenerator(Random random) {
    static final List<String> TOPIC_NAMES = List.of("first", "second", "third");

    private static final List<String> UNUSUAL_STRINGS = List.of(
            "", " ", ".", "a/b", "%", "\u0000\n", "ü€", "(", "-1", "9".repeat(30), "x".repeat(250), "é".repeat(3000));
    private static final List<Long> UNUSUAL_NUMBERS = List.of(
            -1L,
            -2L,
            -3L,
            4097L,
            70_000L,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE);

    /** Returns a frame with its size prefix. */
    byte[] generateRequest(ApiKeys api, short version) {
        ByteBuffer header = MessageUtil.toByteBufferAccessor(
                        new RequestHeaderData()
                                .setRequestApiKey(api.id)
                                .setRequestApiVersion(version)
                                .setClientId(random.nextInt(4) == 0 ? null : "fuzzer"),
                        api.requestHeaderVersion(version))
                .buffer();
        Struct body = generateStruct(api.messageType.requestSchemas()[version], "");
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + header.remaining() + body.sizeOf());
        body.writeTo(frame.putInt(frame.capacity() - Integer.BYTES).put(header));
        return frame.array();
    }

    /** Changes a few bytes after the size prefix, the key and the version. */
    void mutateRequest(byte[] frame) {
        random.ints(1 + random.nextInt(3), 8, frame.length)
                .forEach(index -> frame[index] = (byte) (random.nextBoolean() ? random.nextInt() : frame[index] + 1));
    }

    private Struct generateStruct(Schema schema, String parentName) {
        var struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(
                    field, generateValue(field.def.type, field.def.name.equals("name") ? parentName : field.def.name));
        }
        return struct;
    }

    private @Nullable Object generateValue(Type type, String name) {
        if (type instanceof TaggedFields) {
            return new TreeMap<>();
        }
        if (type.isNullable() && random.nextInt(name.equals("records") ? 10 : 2) == 0) {
            return null;
        }
        if (type instanceof Schema schema) {
            return generateStruct(schema, name);
        }
        if (type.isArray()) {
            return Stream.generate(() -> generateValue(type.arrayElementType().orElseThrow(), name))
                    .limit(pickValue(List.of(0, 1, 1, 1, 2, 3)))
                    .toArray();
        }
        String typeName = type.toString().replace("COMPACT_", "").replace("NULLABLE_", "");
        return switch (typeName) {
            case "BOOLEAN" -> random.nextBoolean();
            case "INT8" -> (byte) generateNumber(name);
            case "INT16" -> (short) generateNumber(name);
            case "INT32" -> (int) generateNumber(name);
            case "INT64" -> generateNumber(name);
            case "UUID" -> new Uuid(random.nextInt(2), 0);
            case "STRING" -> pickValue(random.nextInt(6) == 0 ? UNUSUAL_STRINGS : listPlausibleStrings(name));
            case "BYTES" -> ByteBuffer.allocate(random.nextInt(20));
            case "RECORDS" ->
                RawKafkaConnection.createBatch(random.nextInt(3), random.nextInt(2), random.nextInt(3), "value");
            default -> throw new IllegalArgumentException("field " + name + " has the unknown type " + typeName);
        };
    }

    /** The waits that a client may choose stay short. */
    private long generateNumber(String name) {
        if (name.equals("max_wait_ms") || name.equals("rebalance_timeout_ms")) {
            return random.nextInt(-1, 10);
        }
        if (random.nextInt(6) == 0) {
            return pickValue(UNUSUAL_NUMBERS);
        }
        return switch (name) {
            case "session_timeout_ms", "timeout_ms", "max_bytes", "partition_max_bytes" -> 6000;
            case "resource_type" -> 2;
            case "generation_id_or_member_epoch", "acks" -> -1;
            default -> random.nextInt(3);
        };
    }

    private static List<String> listPlausibleStrings(String name) {
        return switch (name) {
            case "configs", "configuration_keys" ->
                List.of("retention.ms", "retention.bytes", "cleanup.policy", "max.message.bytes", "segment.bytes");
            case "topic_names" -> List.of("third"); // Only DeleteTopics has this field.
            case "value" -> List.of("100000", "compact", "delete");
            case "member_id" -> List.of("", "member");
            case "protocol_type" -> List.of("consumer", "connect");
            case "server_assignor" -> List.of("range", "uniform");
            default -> TOPIC_NAMES;
        };
    }

    private <T> T pickValue(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
