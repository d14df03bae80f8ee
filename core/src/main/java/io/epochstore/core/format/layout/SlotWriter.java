package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** The owner's side of fencing, shared by the log and the journal. */
public final class SlotWriter {
    private SlotWriter() {}

    /**
     * Returns once {@code key} holds {@code content}. Blocks.
     *
     * @param content borrowed; starts with an {@link Envelope} that contains the checksums of all following bytes
     * @throws FencedException if a seal holds the slot, or a later epoch has collected it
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

    private static void verifyExistingSlot(ContainerStore store, SystemChunkKey key, ByteBuf content) {
        // An earlier attempt whose response was lost may have created the object.
        byte[] prefix = ByteBufUtil.getBytes(content, content.readerIndex(), Envelope.PREFIX_BYTES);
        byte[] expected =
                ByteBufUtil.getBytes(content, content.readerIndex(), Envelope.readLength(key.format(), prefix));
        store.verifyExistingObject(key, ByteRange.of(0, expected.length), stored -> {
            if (Arrays.equals(stored, expected)) {
                return true;
            }
            if (Envelope.isSeal(store.clusterId(), key, stored)) {
                throw new FencedException(key, "the slot is sealed");
            }
            return false;
        });
    }
}
