package io.epochstore.core.api;

import java.util.List;

/**
 * The segment names that a caller may access: those that start with one of {@code prefixes}.
 *
 * @param includesInternal false to exclude the names under {@link #INTERNAL_PREFIX}
 */
public record NameScope(List<String> prefixes, boolean includesInternal) {
    /** Nodes act on the content of these segments with their own rights, for example to delete a Kafka topic. */
    public static final String INTERNAL_PREFIX = "kafka-internal/";

    public static final NameScope ALL = new NameScope(List.of(""));

    public NameScope {
        prefixes = List.copyOf(prefixes);
    }

    public NameScope(List<String> prefixes) {
        this(prefixes, true);
    }

    /** Returns whether the scope contains {@code name}, and therefore every name that starts with it, except internal ones. */
    public boolean contains(String name) {
        return prefixes.stream().anyMatch(name::startsWith) && (includesInternal || !name.startsWith(INTERNAL_PREFIX));
    }
}
