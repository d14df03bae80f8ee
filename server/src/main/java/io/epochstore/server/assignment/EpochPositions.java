package io.epochstore.server.assignment;

import com.google.protobuf.ByteString;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.witness.WitnessRecord;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.WitnessedPosition;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.UUID;

/** Orders the positions that owners report, and converts them to and from takeover hints. */
public final class EpochPositions {
    /** Older positions first. A restore may lower the epoch. */
    public static final Comparator<EpochPosition> ORDER = Comparator.comparingLong(EpochPosition::getRestoreCount)
            .thenComparingLong(EpochPosition::getEpoch)
            .thenComparing(EpochPosition::getSealed)
            .thenComparingLong(EpochPosition::getLogOffset)
            .thenComparingLong(EpochPosition::getJournalOffset);

    private EpochPositions() {}

    /** Returns no hint if an operator has accepted a restore since {@code position} was reported. */
    public static TakeoverHint toHint(EpochPosition position, ClusterView view) {
        return position.getRestoreCount() < view.assignment().getRestoreCount() ? TakeoverHint.NONE : toHint(position);
    }

    static TakeoverHint toHint(EpochPosition position) {
        ByteBuffer attemptId = position.getAttemptId().asReadOnlyByteBuffer();
        return new TakeoverHint(
                position.getEpoch(),
                position.getJournalOffset(),
                position.getLogOffset(),
                attemptId.hasRemaining() ? new UUID(attemptId.getLong(), attemptId.getLong()) : null);
    }

    public static WitnessRecord toWitnessRecord(WitnessedPosition stored) {
        return new WitnessRecord(
                stored.getPosition().getRestoreCount(), toHint(stored.getPosition()), stored.getRevokedEpoch());
    }

    public static WitnessedPosition toWitnessedPosition(WitnessRecord content) {
        return WitnessedPosition.newBuilder()
                .setPosition(toPosition(content.position(), content.restoreCount()))
                .setRevokedEpoch(content.revokedEpoch())
                .build();
    }

    public static EpochPosition toPosition(TakeoverHint hint, long restoreCount) {
        EpochPosition.Builder position = EpochPosition.newBuilder()
                .setEpoch(hint.epoch())
                .setJournalOffset(hint.journalOffset())
                .setLogOffset(hint.logOffset())
                .setRestoreCount(restoreCount);
        UUID attemptId = hint.attemptId();
        if (attemptId != null) {
            position.setAttemptId(
                    ByteString.copyFrom(new BinaryWriter().writeUuid(attemptId).toByteArray()));
        }
        return position.build();
    }
}
