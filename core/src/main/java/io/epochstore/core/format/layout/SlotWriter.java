package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Both sides of the race for one slot, shared by the log and the journal. */
public final class SlotWriter {
    private SlotWriter() {}

    /**
     * Returns once {@code key} holds {@code content}. Blocks.
     *
     * @param content borrowed; starts with an {@link Envelope} that contains the checksums of all following bytes
     * @throws FencedException if a seal or another claimant holds the slot, or a later epoch has collected it
     */
    public static void writeSlot(ContainerStore store, SystemChunkKey key, ByteBuf content) {
        if (store.objects().create(key.format(), content) != CreateResult.CREATED) {
            verifyExistingSlot(store, key, content);
        }
    }

    /** Like {@link #writeSlot}, but does not block. {@code content} is borrowed until the result completes. */
    public static CompletableFuture<Void> writeSlotAsync(
            ContainerStore store, SystemChunkKey key, ByteBuf content, Scheduler scheduler) {
        return store.objects()
                .createAsync(key.format(), content, scheduler)
                .thenCompose(result -> result == CreateResult.CREATED
                        ? CompletableFuture.completedFuture(null)
                        : scheduler.forkAction("verify-slot", () -> verifyExistingSlot(store, key, content)));
    }

    /** Creates {@code seal} in {@code key}, or else returns what {@code read} finds there, which is never absent. Blocks. */
    public static <T> Slot<T> sealSlot(ContainerStore store, SystemChunkKey key, byte[] seal, Supplier<Slot<T>> read) {
        if (RequestClass.APPEND.call(() -> store.createObject(key, seal)) == CreateResult.CREATED) {
            return new Slot.Sealed<>(0);
        }
        Slot<T> slot = read.get();
        if (slot instanceof Slot.Absent) {
            throw CorruptObjectException.forMissingObject(key, "a create found it present");
        }
        return slot;
    }

    private static void verifyExistingSlot(ContainerStore store, SystemChunkKey key, ByteBuf content) {
        // An earlier attempt whose response was lost may have created the object.
        byte[] prefix = ByteBufUtil.getBytes(content, content.readerIndex(), Envelope.PREFIX_BYTES);
        byte[] expected =
                ByteBufUtil.getBytes(content, content.readerIndex(), Envelope.readLength(key.format(), prefix));
        store.verifyExistingObject(key, ByteRange.of(0, expected.length), stored -> {
            if (Arrays.equals(stored, expected)) {
                return true;
            }
            if (isSeal(store, key, stored)) {
                throw new FencedException(key, "the slot is sealed");
            }
            if (key instanceof JournalKey && key.offset() == 1) {
                throw new FencedException(key, "another claimant of the epoch wrote the slot");
            }
            return false;
        });
    }

    /** Verifies the envelope that starts with {@code prefix}, and reads the rest of it if necessary. */
    private static boolean isSeal(ContainerStore store, SystemChunkKey key, byte[] prefix) {
        int length = Envelope.readLength(key.format(), prefix);
        byte[] envelope = length <= prefix.length
                ? prefix
                : store.objects()
                        .readBytes(key.format(), ByteRange.of(0, length))
                        .filter(bytes -> Arrays.mismatch(bytes, prefix) == prefix.length)
                        .orElse(prefix);
        return Envelope.isSeal(store.clusterId(), key, envelope);
    }
}
