package io.epochstore.kafka.group;

import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionLineage;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * One commit of offsets. It stores each with the lineage of its predecessor, so that it need not wait for the partitions' leaders, and
 * then corrects those lineages that their answers disprove. An outdated lineage can make a group repeat records, but skips none.
 *
 * <p>Its methods run on the executor of the groups. The list of unconfirmed offsets does not change after {@link #storeOffsets}.
 */
public final class OffsetCommit {
    /** Only the first commit of a partition in each interval confirms the lineage, so frequent commits cause no further lookups. */
    private static final long CONFIRMATION_INTERVAL_MILLIS = 1000;

    private final boolean hasExactEpochs;
    private final List<Unconfirmed> unconfirmedOffsets = new ArrayList<>();

    /**
     * A stored offset whose lineage the caller must compare with its partition.
     *
     * @param hasExactEpoch whether a leader epoch of the offset is that of the record before it. Some clients commit a constant one
     */
    public record Unconfirmed(CommittedOffset offset, boolean hasExactEpoch) {
        /** Returns whether the offset would be lowered without a confirmation, so that its commit must not succeed without one. */
        boolean requiresConfirmation() {
            return offset.lineage()
                    .filter(lineage -> lineage.isAmongLostRecords(offset.offset()))
                    .isPresent();
        }

        /**
         * Returns the lineage that the offset refers to. A consumer that has outlived a restore or a repair still commits its position among
         * the lost records. That is beyond the end of the partition, or of its own leader epoch.
         */
        PartitionLineage findLineage(PartitionEnds.End end) {
            PartitionLineage current = PartitionLineage.ofEnd(end);
            // An offset without a leader epoch comes from an operator, who may set it before the records arrive.
            boolean mayPrecedeTopic = end.mayFollowLostRecords() && offset.leaderEpoch() > LeaderEpochs.NONE;
            if (offset.lineage().isEmpty()
                    && !mayPrecedeTopic
                    && !end.segment().hasFork()
                    && current.firstOffsets().size() == 1) {
                // The partition has lost no records, and Kafka permits any offset.
                return current;
            }
            boolean usesEpoch = hasExactEpoch && offset.leaderEpoch() > LeaderEpochs.NONE;
            long endOffset = usesEpoch ? end.findEpochEndOffset(offset.leaderEpoch()) : end.endOffset();
            if (offset.offset() <= endOffset) {
                return current;
            }
            return offset.lineage().orElseGet(() -> current.addLostBranch(endOffset));
        }
    }

    /** See {@link Unconfirmed} for {@code hasExactEpochs}. */
    public OffsetCommit(boolean hasExactEpochs) {
        this.hasExactEpochs = hasExactEpochs;
    }

    public CompletableFuture<OffsetCommitResponseData> storeOffsets(
            Group group, MemberContext member, OffsetCommitRequestData body) {
        return group.execute(Group.Consistency.DURABLE, shard -> {
            CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> result = shard.commitOffset(member, body);
            for (CoordinatorRecord record : result.records()) {
                if (record.key() instanceof OffsetCommitKey key) {
                    inheritFromPredecessor(
                            group, key, (OffsetCommitValue) record.value().message());
                }
            }
            return result;
        });
    }

    public List<Unconfirmed> listUnconfirmedOffsets() {
        return List.copyOf(unconfirmedOffsets);
    }

    /**
     * Gives each offset the lineage of its entry in {@code ends}, which was read after {@link #storeOffsets}. A later commit may have
     * replaced the offset, and is then compared instead. Returns such offsets that exceed their entry, which may be older than their
     * records. They count as lost positions until the caller has confirmed them too.
     */
    public static CompletableFuture<List<Unconfirmed>> storeLineages(
            Group group, Map<Unconfirmed, PartitionEnds.End> ends) {
        List<CoordinatorRecord> records = new ArrayList<>();
        List<Unconfirmed> laterOffsets = new ArrayList<>();
        ends.forEach((unconfirmed, end) -> {
            CommittedOffset stored = unconfirmed.offset();
            CommittedOffset current = group.findOffset(stored.partition())
                    .filter(offset -> offset.topicId().equals(stored.topicId())
                            && offset.lineage().equals(stored.lineage()))
                    .orElse(null);
            if (current == null) {
                return;
            }
            var compared = new Unconfirmed(current, unconfirmed.hasExactEpoch());
            PartitionLineage lineage = compared.findLineage(end);
            PartitionLineage endLineage = PartitionLineage.ofEnd(end);
            // An offset that requires a confirmation has got its own.
            boolean isDeferred =
                    !current.equals(stored) && !lineage.equals(endLineage) && !compared.requiresConfirmation();
            if (isDeferred) {
                lineage = endLineage.addLostBranch(lineage.findDivergence(endLineage));
            }
            if (current.lineage().equals(Optional.of(lineage))) {
                return;
            }
            OffsetCommitKey key = GroupRecords.createOffsetKey(group.getId(), stored.partition());
            OffsetCommitValue value = current.encodeWithLineage(lineage);
            records.add(CoordinatorRecord.record(key, new ApiMessageAndVersion(value, CommittedOffset.VALUE_VERSION)));
            if (isDeferred) {
                laterOffsets.add(new Unconfirmed(CommittedOffset.fromRecord(key, value), unconfirmed.hasExactEpoch()));
            }
        });
        return group.execute(Group.Consistency.DURABLE, _ -> new CoordinatorResult<>(records, laterOffsets));
    }

    /** Throws a retriable error if one of {@code offsets} requires a confirmation, and is not among {@code confirmedOffsets}. */
    public static void checkConfirmations(List<Unconfirmed> offsets, Set<Unconfirmed> confirmedOffsets) {
        if (offsets.stream().anyMatch(offset -> offset.requiresConfirmation() && !confirmedOffsets.contains(offset))) {
            throw new CoordinatorLoadInProgressException(
                    "the leader of a restored partition has not confirmed an offset");
        }
    }

    private void inheritFromPredecessor(Group group, OffsetCommitKey key, OffsetCommitValue value) {
        CommittedOffset next = CommittedOffset.fromRecord(key, value);
        long serial = Topic.getSerial(next.topicId());
        Optional<CommittedOffset> stored = group.findOffset(next.partition()).map(offset -> offset.selectTopic(serial));
        Optional<CommittedOffset> previous =
                stored.filter(offset -> offset.topicId().equals(next.topicId()));
        previous.flatMap(offset -> findLostBranch(offset, next).or(offset::lineage))
                .ifPresent(lineage -> CommittedOffset.addLineage(value, lineage));
        if (stored.isPresent() && group.isBelowHalfOfSizeLimit()) {
            CommittedOffset.addReplacedOffsets(
                    value, stored.get().listOffsetsOfOtherTopics(serial, next.commitTimeMillis()));
        }
        var unconfirmed = new Unconfirmed(CommittedOffset.fromRecord(key, value), hasExactEpochs);
        if (unconfirmed.requiresConfirmation()
                || previous.filter(offset -> offset.commitTimeMillis() / CONFIRMATION_INTERVAL_MILLIS
                                == next.commitTimeMillis() / CONFIRMATION_INTERVAL_MILLIS)
                        .isEmpty()) {
            unconfirmedOffsets.add(unconfirmed);
        }
    }

    /**
     * Returns the lineage that {@code next} has until its confirmation, if it is the first offset beyond the fork, or has an earlier leader
     * epoch than {@code previous}. A consumer may have fetched the lost records before it committed a position among the surviving ones.
     */
    private static Optional<PartitionLineage> findLostBranch(CommittedOffset previous, CommittedOffset next) {
        boolean hasEarlierEpoch = next.leaderEpoch() > LeaderEpochs.NONE && next.leaderEpoch() < previous.leaderEpoch();
        return previous.lineage()
                .flatMap(lineage -> lineage.findForkOffset().stream()
                        .filter(fork -> next.offset() > fork && (previous.offset() <= fork || hasEarlierEpoch))
                        .mapToObj(lineage::addLostBranch)
                        .findFirst());
    }
}
