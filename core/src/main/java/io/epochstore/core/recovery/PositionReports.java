package io.epochstore.core.recovery;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.runtime.Environment;
import java.util.Optional;

/**
 * Stores a committed position that the store contradicts, for the tools, which do not read the witness. No takeover reads it.
 * The position stays true, so its report has no effect once the objects are back or a later epoch exists. Methods block.
 */
public record PositionReports(ContainerStore store, Environment environment) {
    /** Creates the report of the store's latest epoch, unless it has one. {@code position} must be committed. */
    public void createReport(TakeoverHint position) {
        var key = FenceKey.ofPositionReport(
                store.containerId(), new EpochSearch(store, environment.scheduler()).findRecentEpoch());
        BinaryWriter body = new BinaryWriter()
                .writeVarLong(position.epoch())
                .writeVarLong(position.journalOffset())
                .writeVarLong(position.logOffset())
                .writeUuid(requireNonNull(position.attemptId()));
        var _ = store.createObject(key, Envelope.encode(store.clusterId(), key, body.toByteArray()));
    }

    /** Returns the position in the report {@code key}, if that exists. */
    public static Optional<TakeoverHint> readPosition(ContainerStore store, FenceKey key) {
        return store.objects().readBytes(key.format(), ByteRange.all()).map(bytes -> {
            BinaryReader body = Envelope.decode(store.clusterId(), key, bytes);
            var position =
                    new TakeoverHint(body.readVarLong(), body.readVarLong(), body.readVarLong(), body.readUuid());
            body.expectEnd();
            return position;
        });
    }

    /** Returns the loss that the report of {@code latestEpoch} proves, unless other damage prevents the comparison. */
    public Optional<CorruptObjectException> findLoss(long latestEpoch) {
        try {
            readPosition(store, FenceKey.ofPositionReport(store.containerId(), latestEpoch))
                    .ifPresent(position -> new Takeover(store, environment).recoverReadOnly(position));
            return Optional.empty();
        } catch (CorruptObjectException damage) {
            return Optional.of(damage).filter(BucketBehindException.class::isInstance);
        }
    }
}
