package io.epochstore.core.container;

import io.epochstore.core.command.Command;
import io.epochstore.core.segment.MemoryAccount;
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
