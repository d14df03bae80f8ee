package io.epochstore.core.container;

import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.core.write.command.Command;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the successive epochs of one container instance share. Thread-safe.
 *
 * @param submitCommand passes a command to whichever epoch serves
 * @param retentionPaused the operator's latest setting
 */
record InstanceResources(
        MemoryAccount account,
        LoadCounters load,
        Consumer<Command<?>> submitCommand,
        BooleanSupplier retentionPaused) {}
