package io.epochstore.core.maintenance.audit;

import com.google.common.base.Strings;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.maintenance.gc.GcSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The audit's durable progress. Its size does not depend on the number of epochs.
 *
 * @param stages one for each of {@link GcSettings#fencedEpochAuditDelays()}
 */
record AuditState(List<Stage> stages, Rotation rotation) {
    /**
     * The audit of fenced epochs after one delay. The epochs above {@code auditedEpoch}, up to {@code scheduledEpoch},
     * are due at {@code dueTimeMillis}. Epochs that are fenced meanwhile are scheduled together after that.
     */
    record Stage(long auditedEpoch, long scheduledEpoch, long dueTimeMillis) {
        static final Stage INITIAL = new Stage(0, 0, 0);

        boolean isScheduled() {
            return scheduledEpoch > auditedEpoch;
        }
    }

    /**
     * The position of the listing of all keys of the container.
     *
     * @param listCursor the store's cursor, or null at the start of a listing
     */
    record Rotation(@Nullable String listCursor, long dueTimeMillis) {}

    AuditState {
        stages = List.copyOf(stages);
    }

    /** Returns the stage at {@code index}, or a new one if the settings have gained a delay. */
    Stage getStage(int index) {
        return index < stages.size() ? stages.get(index) : Stage.INITIAL;
    }

    byte[] encode() {
        return new BinaryWriter()
                .writeList(
                        stages,
                        (stage, writer) -> writer.writeVarLong(stage.auditedEpoch)
                                .writeVarLong(stage.scheduledEpoch)
                                .writeLong(stage.dueTimeMillis))
                .writeString(Strings.nullToEmpty(rotation.listCursor))
                .writeLong(rotation.dueTimeMillis)
                .toByteArray();
    }

    static AuditState decode(byte[] bytes) {
        var reader = new BinaryReader("audit state row", bytes);
        var state = new AuditState(
                reader.readList(stage -> new Stage(stage.readVarLong(), stage.readVarLong(), stage.readLong())),
                new Rotation(Strings.emptyToNull(reader.readString()), reader.readLong()));
        reader.expectEnd();
        return state;
    }
}
