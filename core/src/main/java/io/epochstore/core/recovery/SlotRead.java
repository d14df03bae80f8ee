package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Slot;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** The result of reading one slot. A search reads slots that recovery may not need, so their damage is not thrown. */
sealed interface SlotRead<T> {
    record Verified<T>(Slot<T> slot) implements SlotRead<T> {}

    record Damaged<T>(CorruptObjectException cause) implements SlotRead<T> {}

    /**
     * Runs {@code read}, and again if it finds the slot corrupt. Blocks. A missing object is thrown at once, since the caller
     * must first check for a later epoch that has collected it.
     */
    static <T> SlotRead<T> readFrom(ContainerStore store, Supplier<Slot<T>> read) {
        var missing = new AtomicReference<CorruptObjectException>();
        Slot<T> slot;
        try {
            slot = store.rereadOnFailure(() -> {
                try {
                    return read.get();
                } catch (CorruptObjectException cause) {
                    if (!cause.isMissing()) {
                        throw cause;
                    }
                    missing.set(cause);
                    return new Slot.Absent<>();
                }
            });
        } catch (CorruptObjectException cause) {
            return new Damaged<>(cause);
        }
        CorruptObjectException cause = missing.get();
        if (cause != null) {
            throw cause;
        }
        return new Verified<>(slot);
    }

    default Slot<T> getOrThrow() {
        return switch (this) {
            case Verified<T>(Slot<T> slot) -> slot;
            case Damaged<T>(CorruptObjectException cause) -> throw cause;
        };
    }
}
