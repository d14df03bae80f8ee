package io.epochstore.cli;

import java.util.List;

/** A service that adds commands from outside the product, whose classes a node's class path omits. */
public interface CommandProvider {
    /** Returns classes with picocli's {@code Command} annotation. */
    List<Class<?>> getCommands();
}
