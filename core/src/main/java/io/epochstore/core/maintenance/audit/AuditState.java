package io.epochstore.core.maintenance.audit;

import com.google.common.base.Strings;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The audit's durable progress. Its size does not depend on the number of epochs.
 *
 * @param stages one for each of {@link io.epochstore.core.maintenance.gc.GcSettings#fencedEpochAuditDelays()}
 */
record AuditState(List<Stage> stages, Rotation rotation, AuditRequests requests) {
    private static final int PROGRESS_TAG = 1;
    private static final int REQUESTS_TAG = 2;

    /**
     * The audit of fenced epochs after one delay. The epochs above {@code auditedEpoch}, up to {@code scheduledEpoch},
     * are due at {@code dueTimeMillis}. Epochs that are fenced meanwhile are scheduled together after that.
     */
    record Stage(long auditedEpoch, long scheduledEpoch, long dueTimeMillis) {
        boolean isScheduled() {
            return scheduledEpoch > auditedEpoch;
        }
    }

    /**
     * The position of the listing of all keys of the container.
     *
     * @param listCursor the store's cursor, or null at the start of a listing
     * @param dueTimeMillis the time of the next step
     */
    record Rotation(@Nullable String listCursor, long dueTimeMillis, Progress progress) {}

    /** The extent of the current rotation and of the previous one. An unknown value is 0. */
    record Progress(long startTimeMillis, long listedKeyCount, long previousEndTimeMillis, long previousKeyCount) {
        static final Progress NONE = new Progress(0, 0, 0, 0);

        Progress withStartTime(long timeMillis) {
            return new Progress(timeMillis, listedKeyCount, previousEndTimeMillis, previousKeyCount);
        }

        Progress addKeys(int keyCount) {
            return new Progress(startTimeMillis, listedKeyCount + keyCount, previousEndTimeMillis, previousKeyCount);
        }

        Progress finishRotation(long timeMillis) {
            return new Progress(0, 0, timeMillis, listedKeyCount);
        }

        private void writeTo(BinaryWriter writer) {
            writer.writeLong(startTimeMillis)
                    .writeVarLong(listedKeyCount)
                    .writeLong(previousEndTimeMillis)
                    .writeVarLong(previousKeyCount);
        }

        private static Progress readFrom(BinaryReader reader) {
            return new Progress(reader.readLong(), reader.readVarLong(), reader.readLong(), reader.readVarLong());
        }
    }

    AuditState {
        stages = List.copyOf(stages);
    }

    /** Returns the stage at {@code index}. One that the settings have gained leaves the older epochs to the rotation. */
    Stage getStage(int index) {
        if (index < stages.size()) {
            return stages.get(index);
        }
        long auditedEpoch = stages.isEmpty() ? 0 : stages.getLast().auditedEpoch;
        return new Stage(auditedEpoch, auditedEpoch, 0);
    }

    byte[] encode() {
        BinaryWriter writer = new BinaryWriter()
                .writeList(
                        stages,
                        (stage, output) -> output.writeVarLong(stage.auditedEpoch)
                                .writeVarLong(stage.scheduledEpoch)
                                .writeLong(stage.dueTimeMillis))
                .writeString(Strings.nullToEmpty(rotation.listCursor))
                .writeLong(rotation.dueTimeMillis);
        if (!rotation.progress.equals(Progress.NONE)) {
            TaggedFields.writeField(writer, PROGRESS_TAG, rotation.progress::writeTo);
        }
        if (!requests.equals(AuditRequests.NONE)) {
            TaggedFields.writeField(writer, REQUESTS_TAG, requests::writeTo);
        }
        return writer.toByteArray();
    }

    static AuditState decode(byte[] bytes) {
        var reader = new BinaryReader("audit state row", bytes);
        List<Stage> stages =
                reader.readList(stage -> new Stage(stage.readVarLong(), stage.readVarLong(), stage.readLong()));
        String listCursor = Strings.emptyToNull(reader.readString());
        long dueTimeMillis = reader.readLong();
        TaggedFields fields = TaggedFields.readFrom(reader, PROGRESS_TAG, REQUESTS_TAG);
        Progress progress = fields.readField(PROGRESS_TAG, Progress::readFrom).orElse(Progress.NONE);
        return new AuditState(
                stages,
                new Rotation(listCursor, dueTimeMillis, progress),
                fields.readField(REQUESTS_TAG, AuditRequests::readFrom).orElse(AuditRequests.NONE));
    }
}
