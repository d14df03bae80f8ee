package io.epochstore.core.api;

import java.util.List;

/**
 * The segment names that a caller may access: those that start with one of {@code prefixes}.
 *
 * @param includesInternal false to exclude the names under {@link #INTERNAL_PREFIX}
 * @param writesPartitions whether the caller keeps a {@linkplain KafkaSegments#isPartition Kafka partition} consistent when it changes one
 */
public record NameScope(List<String> prefixes, boolean includesInternal, boolean writesPartitions) {
    /** Nodes act on the content of these segments with their own rights, for example to delete a Kafka topic. */
    public static final String INTERNAL_PREFIX = "kafka-internal/";

    /** A repair gives such a name to a segment whose own is lost. */
    public static final String SUBSTITUTE_PREFIX = "lost+found/";

    public static final NameScope ALL = new NameScope(List.of(""));

    /** The scope of a node's Kafka protocol. */
    public static final NameScope KAFKA =
            new NameScope(List.of(""), /* includesInternal= */ true, /* writesPartitions= */ true);

    public NameScope {
        prefixes = List.copyOf(prefixes);
    }

    public NameScope(List<String> prefixes, boolean includesInternal) {
        this(prefixes, includesInternal, /* writesPartitions= */ false);
    }

    public NameScope(List<String> prefixes) {
        this(prefixes, true);
    }

    /** Returns whether the scope contains {@code name}, and therefore every name that starts with it, except internal ones. */
    public boolean contains(String name) {
        return prefixes.stream().anyMatch(name::startsWith) && (includesInternal || !name.startsWith(INTERNAL_PREFIX));
    }
}
