package io.epochstore.core.api;

import java.util.List;

/** The segment names that a caller may access: those that start with one of {@code prefixes}. */
public record NameScope(List<String> prefixes) {
    public static final NameScope ALL = new NameScope(List.of(""));

    public NameScope {
        prefixes = List.copyOf(prefixes);
    }

    /** Returns whether the scope contains {@code name}, and therefore every name that starts with it. */
    public boolean contains(String name) {
        return prefixes.stream().anyMatch(name::startsWith);
    }
}
