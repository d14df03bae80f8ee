package io.epochstore.kafka.wire;

/** The library of a client, by the software name in its {@code ApiVersions} request. Libraries repeat requests after different errors. */
public enum ClientLibrary {
    JAVA,
    LIBRDKAFKA,
    /** Also a connection without {@code ApiVersions}, which kafka-python sends only on its first one. */
    KAFKA_PYTHON,
    OTHER;

    static ClientLibrary fromSoftwareName(String name) {
        return switch (name) {
            case "apache-kafka-java" -> JAVA;
            case "kafka-python" -> KAFKA_PYTHON;
            // A binding replaces the name of librdkafka with its own.
            default -> name.contains("rdkafka") || name.startsWith("confluent-kafka-") ? LIBRDKAFKA : OTHER;
        };
    }
}
