package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.StoredContainerPosition;
import io.epochstore.protocol.v1.StoredPrefixPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has received the segments of a prefix, in some or all containers. It has an offset for each segment, takes 3
 * to 7 bytes for each, and never expires. Immutable.
 */
public final class PrefixPosition {
    private static final int MAX_CONTAINER_COUNT = 1 << 16;

    private final StoredPrefixPosition message;

    private PrefixPosition(StoredPrefixPosition message) {
        this.message = message;
    }

    /** Returns the position before all retained bytes. {@code containerCount} is {@link EpochstoreClient#getContainerCount}. */
    public static PrefixPosition atStart(String namePrefix, int containerCount) {
        return createInitial(namePrefix, containerCount, /* atEnd= */ false);
    }

    /** Returns the position after the bytes that exist when a subscription {@linkplain PrefixSubscription#whenStarted starts} from it. */
    public static PrefixPosition atEnd(String namePrefix, int containerCount) {
        return createInitial(namePrefix, containerCount, /* atEnd= */ true);
    }

    /**
     * Decodes the result of {@link #toByteArray}.
     *
     * @throws IllegalArgumentException if {@code bytes} are damaged, or are not a position
     */
    public static PrefixPosition fromByteArray(byte[] bytes) {
        checkArgument(bytes.length > Integer.BYTES, "%s bytes are too few for a position", bytes.length);
        ByteString body = ByteString.copyFrom(bytes, 0, bytes.length - Integer.BYTES);
        checkArgument(
                appendChecksum(body).equals(ByteString.copyFrom(bytes)),
                "the position is damaged: its CRC32C does not match");
        try {
            return validate(StoredPrefixPosition.parseFrom(body));
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalArgumentException("the position is malformed: " + malformed.getMessage(), malformed);
        }
    }

    /**
     * Joins the positions of consumers that have shared a prefix, for example to share it among a different number.
     *
     * @throws IllegalArgumentException if there is none, they differ in prefix, cluster or container count, or two have the same container
     */
    public static PrefixPosition merge(Collection<PrefixPosition> shares) {
        checkArgument(!shares.isEmpty(), "shares is empty");
        PrefixPosition first = shares.stream()
                .filter(share -> !share.message.getClusterId().isEmpty())
                .findFirst()
                .orElse(shares.iterator().next());
        for (PrefixPosition share : shares) {
            checkArgument(
                    share.getNamePrefix().equals(first.getNamePrefix())
                            && share.matchesCluster(first.message.getClusterId())
                            && share.getContainerCount() == first.getContainerCount(),
                    "%s is not of the same subscription as %s",
                    share,
                    first);
        }
        return validate(first.withContainers(shares.stream()
                        .flatMap(share -> share.getContainers().stream())
                        .sorted(Comparator.comparingInt(StoredContainerPosition::getContainerId))
                        .toList())
                .message);
    }

    public byte[] toByteArray() {
        return appendChecksum(message.toByteString()).toByteArray();
    }

    public String getNamePrefix() {
        return message.getNamePrefix();
    }

    /** Returns the container count of the cluster. */
    public int getContainerCount() {
        return message.getContainerCount();
    }

    /** Returns the containers that a subscription from this position follows, in ascending order. */
    public List<Integer> getContainerIds() {
        return getContainers().stream()
                .map(StoredContainerPosition::getContainerId)
                .toList();
    }

    /** Returns the next offset of each discovered segment, by its id. */
    public Map<Long, Long> getOffsets() {
        Map<Long, Long> offsets = new LinkedHashMap<>();
        getContainers()
                .forEach(container ->
                        ContainerCursors.forEachSegment(container, (id, offset, isSealed) -> offsets.put(id, offset)));
        return offsets;
    }

    /**
     * Returns the part for one of {@code shareCount} consumers, which together receive each segment once: the containers whose id
     * modulo {@code shareCount} is {@code shareIndex}.
     */
    public PrefixPosition selectShare(int shareIndex, int shareCount) {
        checkArgument(
                shareIndex >= 0 && shareIndex < shareCount,
                "shareIndex %s is outside the range 0 to %s",
                shareIndex,
                shareCount - 1);
        return withContainers(getContainers().stream()
                .filter(container -> container.getContainerId() % shareCount == shareIndex)
                .toList());
    }

    /**
     * Returns this position with another offset for one segment, to skip or repeat its bytes.
     *
     * @throws IllegalArgumentException if {@code offset} is negative, or the position lacks the segment
     */
    public PrefixPosition withOffset(long segmentId, long offset) {
        checkArgument(offset >= 0, "offset %s is negative", offset);
        int containerId = Routing.getContainerOfSegment(segmentId);
        checkArgument(getContainerIds().contains(containerId), "the position lacks segment %s", segmentId);
        return withContainers(getContainers().stream()
                .map(container -> container.getContainerId() == containerId
                        ? replaceOffset(container, segmentId, offset)
                        : container)
                .toList());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PrefixPosition position && message.equals(position.message);
    }

    @Override
    public int hashCode() {
        return message.hashCode();
    }

    @Override
    public String toString() {
        return "the position of prefix '%s' in %s of %s containers"
                .formatted(getNamePrefix(), message.getContainersCount(), getContainerCount());
    }

    /** Returns whether the position is new, or comes from a subscription to {@code clusterId}. */
    boolean matchesCluster(String clusterId) {
        return message.getClusterId().isEmpty() || message.getClusterId().equals(clusterId);
    }

    PrefixPosition withCluster(String clusterId) {
        return new PrefixPosition(message.toBuilder().setClusterId(clusterId).build());
    }

    List<StoredContainerPosition> getContainers() {
        return message.getContainersList();
    }

    PrefixPosition withContainers(List<StoredContainerPosition> containers) {
        return new PrefixPosition(message.toBuilder()
                .clearContainers()
                .addAllContainers(containers)
                .build());
    }

    private static StoredContainerPosition replaceOffset(
            StoredContainerPosition container, long segmentId, long offset) {
        var cursors = new ContainerCursors(container);
        ContainerCursors.Cursor cursor = cursors.findCursor(segmentId);
        if (cursor == null) {
            throw new IllegalArgumentException("the position lacks segment " + segmentId);
        }
        cursors.setOffset(cursor, offset, /* sealed= */ false);
        return cursors.toMessage();
    }

    private static PrefixPosition createInitial(String namePrefix, int containerCount, boolean atEnd) {
        // Encoding would replace an unpaired surrogate with a question mark, which matches other names.
        checkArgument(UTF_8.newEncoder().canEncode(namePrefix), "namePrefix contains an unpaired surrogate");
        checkContainerCount(containerCount);
        return new PrefixPosition(StoredPrefixPosition.newBuilder()
                .setNamePrefix(namePrefix)
                .setContainerCount(containerCount)
                .addAllContainers(IntStream.range(0, containerCount)
                        .mapToObj(id -> StoredContainerPosition.newBuilder()
                                .setContainerId(id)
                                .setAtEnd(atEnd)
                                .build())
                        .toList())
                .build());
    }

    private static PrefixPosition validate(StoredPrefixPosition message) {
        checkContainerCount(message.getContainerCount());
        int previousId = -1;
        for (StoredContainerPosition container : message.getContainersList()) {
            int containerId = container.getContainerId();
            checkArgument(
                    containerId > previousId && containerId < message.getContainerCount(),
                    "container %s is repeated or out of range",
                    containerId);
            checkArgument(
                    container.getIdDeltasCount() == container.getOffsetCodesCount(),
                    "container %s has unequal numbers of ids and offsets",
                    containerId);
            previousId = containerId;
        }
        return new PrefixPosition(message);
    }

    private static void checkContainerCount(int containerCount) {
        checkArgument(
                containerCount >= 1 && containerCount <= MAX_CONTAINER_COUNT,
                "containerCount %s is outside the range 1 to %s",
                containerCount,
                MAX_CONTAINER_COUNT);
    }

    private static ByteString appendChecksum(ByteString body) {
        return body.concat(ByteString.copyFrom(Ints.toByteArray(PayloadParts.computeCrc32c(body))));
    }
}
