package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Slot;
import java.util.function.Supplier;

/** The result of reading one slot. A search reads slots that recovery may not need, so their damage is not thrown. */
sealed interface SlotRead<T> {
    record Verified<T>(Slot<T> slot) implements SlotRead<T> {}

    record Damaged<T>(CorruptObjectException cause) implements SlotRead<T> {}

    /** Runs {@code read}, and again if it finds the slot corrupt. Blocks. */
    static <T> SlotRead<T> readFrom(ContainerStore store, Supplier<Slot<T>> read) {
        try {
            return new Verified<>(store.rereadOnFailure(read));
        } catch (CorruptObjectException cause) {
            if (cause.isMissing()) {
                throw cause;
            }
            return new Damaged<>(cause);
        }
    }

    default Slot<T> getOrThrow() {
        return switch (this) {
            case Verified<T>(Slot<T> slot) -> slot;
            case Damaged<T>(CorruptObjectException cause) -> throw cause;
        };
    }
}
