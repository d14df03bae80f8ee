package io.epochstore.kafka.topic;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/**
 * An entry of the catalog.
 *
 * @param serial a random number that is part of the segments' names, so that no request for a deleted topic reaches its successor
 * @param configVersion increases with each change of {@code config}, so that a delayed compare-and-set cannot undo a later one.
 *     Its upper 32 bits count the topic's returns from deletion, each of which changes its id. The lower ones hold the {@link #getLeaderEpoch leader epoch}
 * @param catalogSegmentId not stored. It changes with a restore, and with it the topic's id
 */
public record Topic(
        String name,
        long serial,
        State state,
        int partitionCount,
        TopicConfig config,
        long configVersion,
        long catalogSegmentId) {
    public static final int MAX_PARTITION_COUNT = 4096;

    /** Odd and large, so that the ids of a returned topic differ from those under other catalogs. */
    private static final long RETURN_ID_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private static final int ENCODING_VERSION = 1;

    /** The ordinal is the stored code. */
    public enum State {
        ACTIVE,
        /** Its segments may still exist. */
        DELETING,
        /** The entry remains, so that a delayed copy of the topic's creation has no effect, and the topic can be restored. */
        DELETED
    }

    /** Returns the name prefix on which a caller needs a grant for the topic {@code name}. */
    public static String getGrantPrefix(String name) {
        return KafkaSegments.PARTITION_PREFIX + name + "/";
    }

    /** Returns the part of a topic's id that a restore keeps. */
    public static long getSerial(Uuid topicId) {
        return topicId.getMostSignificantBits();
    }

    public boolean isActive() {
        return state == State.ACTIVE;
    }

    public Uuid getId() {
        return new Uuid(serial, catalogSegmentId + (configVersion >>> Integer.SIZE) * RETURN_ID_MULTIPLIER);
    }

    /** Returns the epoch that {@code Metadata} states for all partitions. */
    public int getLeaderEpoch() {
        int changeCount = (int) configVersion;
        return changeCount < LeaderEpochs.MIN_LATER_EPOCH ? LeaderEpochs.INITIAL : changeCount;
    }

    /** Returns false if each empty partition has always been empty. */
    public boolean mayHaveLostRecords() {
        return getLeaderEpoch() != LeaderEpochs.INITIAL || configVersion >>> Integer.SIZE != 0;
    }

    /** Returns this topic with a leader epoch that is above its current one and at least {@code minEpoch}. */
    Topic withLaterLeaderEpoch(int minEpoch, long nowMillis) {
        return withMinLeaderEpoch(Math.max(minEpoch, LeaderEpochs.computeNextEpoch(getLeaderEpoch(), nowMillis)));
    }

    /** The epoch of a name must never decrease: librdkafka ignores the leaders in metadata with a lower one, even for another topic id. */
    Topic withMinLeaderEpoch(int epoch) {
        if (epoch <= getLeaderEpoch()) {
            return this;
        }
        long version = configVersion >>> Integer.SIZE << Integer.SIZE | epoch;
        return new Topic(name, serial, state, partitionCount, config, version, catalogSegmentId);
    }

    public String getSegmentName(int partitionIndex) {
        return SegmentPrefix.ofTopic(this).toString() + partitionIndex;
    }

    List<Integer> listPartitionIndexes() {
        return IntStream.range(0, partitionCount).boxed().toList();
    }

    /** Returns whether {@code later} is this topic, and has not been deleted since. */
    boolean isContinuedBy(Topic later) {
        return later.isActive() && later.getId().equals(getId());
    }

    /** Returns this deleted topic as an active one. Its encoding differs from every earlier one, so a delayed deletion has no effect. Its id
     * differs too, since its partitions may end before the offsets that groups have committed. */
    public Topic reactivate(int count) {
        return new Topic(
                name, serial, State.ACTIVE, count, config, configVersion + (1L << Integer.SIZE), catalogSegmentId);
    }

    Topic withState(State newState) {
        return new Topic(name, serial, newState, partitionCount, config, configVersion, catalogSegmentId);
    }

    Topic withPartitionCount(int count) {
        return new Topic(name, serial, state, count, config, configVersion, catalogSegmentId);
    }

    Topic withConfig(TopicConfig newConfig) {
        return new Topic(name, serial, state, partitionCount, newConfig, configVersion + 1, catalogSegmentId);
    }

    /** The format is in {@code docs/formats/kafka.md}. Equal topics have equal encodings, as a compare-and-set requires. */
    @SuppressWarnings("EnumOrdinal")
    public ByteString encode() {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(ENCODING_VERSION)
                .writeString(name)
                .writeLong(serial)
                .writeByte(state.ordinal())
                .writeVarInt(partitionCount)
                .writeList(
                        config.overrides().entrySet().asList(),
                        (setting, output) ->
                                output.writeString(setting.getKey()).writeString(setting.getValue()))
                .writeVarLong(configVersion);
        return ByteString.copyFrom(writer.toByteArray());
    }

    @SuppressWarnings("EnumOrdinal")
    public static Topic decode(ByteString value, long catalogSegmentId) {
        var reader = new BinaryReader(KafkaSegments.CATALOG_NAME, value.toByteArray());
        int version = reader.readByte();
        if (version != ENCODING_VERSION) {
            throw reader.newUnknownTag("topic encoding", version);
        }
        return new Topic(
                reader.readString(),
                reader.readLong(),
                State.values()[reader.readByte()],
                reader.readVarInt(),
                new TopicConfig(ImmutableSortedMap.copyOf(
                        reader.readList(input -> Map.entry(input.readString(), input.readString())))),
                reader.readVarLong(),
                catalogSegmentId);
    }
}
