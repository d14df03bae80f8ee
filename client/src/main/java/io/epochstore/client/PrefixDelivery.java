package io.epochstore.client;

import io.epochstore.client.ContainerCursors.Cursor;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixDiscovery;
import io.epochstore.protocol.v1.PrefixEvent;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.StoredContainerPosition;
import java.util.OptionalLong;

/**
 * Passes the responses of one container to the listener, and advances the position after each call. A closed subscription stops it
 * between two calls. Confined to the listener's executor.
 */
final class PrefixDelivery {
    private final PrefixConsumer consumer;
    private final PrefixListener listener;
    private final ContainerCursors cursors;
    private boolean started;

    PrefixDelivery(PrefixConsumer consumer, StoredContainerPosition position, PrefixListener listener) {
        this.consumer = consumer;
        this.listener = listener;
        cursors = new ContainerCursors(position);
    }

    /** Thread-safe. */
    StoredContainerPosition getPosition() {
        return cursors.toMessage();
    }

    /** Returns whether every existing segment of the position has its name. */
    boolean isStarted() {
        return started;
    }

    void deliverResponse(PrefixResponse response) {
        if (response.hasReceipt()) {
            cursors.setReceipt(response.getReceipt());
        }
        for (int index = 0; index < response.getDiscoveriesCount() && !consumer.isClosed(); index++) {
            deliverDiscovery(response.getDiscoveries(index));
        }
        if (response.getDiscoveryMark() != 0 && !consumer.isClosed()) {
            cursors.setDiscoveryMark(response.getDiscoveryMark());
            if (!started) {
                started = true;
                consumer.recordStart();
            }
        }
        deliverRanges(response);
        for (int index = 0; index < response.getEventsCount() && !consumer.isClosed(); index++) {
            deliverEvent(response.getEvents(index));
        }
        if (!consumer.isClosed()) {
            listener.onBatchEnd(consumer);
        }
    }

    /** Reports an error that concerns no particular segment of the container. */
    void reportContainerError(ErrorDetail error) {
        int containerId = cursors.getContainerId();
        String message = "subscription to prefix '%s' in container %s: %s"
                .formatted(consumer.getNamePrefix(), containerId, error.getMessage());
        listener.onError(new DeliveryError(
                new PrefixSegment(containerId, consumer.getNamePrefix()),
                0,
                OptionalLong.empty(),
                new RequestRefusedException(error.getReason(), message)));
        listener.onBatchEnd(consumer);
    }

    private void deliverDiscovery(PrefixDiscovery discovery) {
        Cursor known = cursors.findCursor(discovery.getSegmentId());
        if (known != null) {
            checkOffset(known, discovery.getOffset());
            cursors.setName(known, discovery.getName());
            return;
        }
        var segment = new PrefixSegment(discovery.getSegmentId(), discovery.getName());
        listener.onDiscovered(segment, discovery.getOffset());
        cursors.addSegment(segment, discovery.getOffset());
    }

    private void deliverRanges(PrefixResponse response) {
        int payloadIndex = 0;
        for (int index = 0; index < response.getSegmentIdsCount() && !consumer.isClosed(); index++) {
            Cursor cursor = requireCursor(response.getSegmentIds(index));
            int length = response.getLengths(index);
            checkOffset(cursor, response.getOffsets(index));
            listener.onData(
                    cursor.segment,
                    cursor.offset,
                    response.getPayload().substring(payloadIndex, payloadIndex + length));
            cursors.setOffset(cursor, cursor.offset + length, /* sealed= */ false);
            payloadIndex += length;
        }
    }

    private void deliverEvent(PrefixEvent event) {
        Cursor cursor = requireCursor(event.getSegmentId());
        switch (event.getKind()) {
            case SEALED -> {
                checkOffset(cursor, event.getOffset());
                if (!cursor.sealed) {
                    listener.onSealed(cursor.segment, cursor.offset);
                    cursors.setOffset(cursor, cursor.offset, /* sealed= */ true);
                }
            }
            case SKIPPED -> {
                reportError(cursor, event, OptionalLong.of(event.getOffset()));
                cursors.setOffset(cursor, event.getOffset(), /* sealed= */ false);
            }
            case BLOCKED -> reportError(cursor, event, OptionalLong.empty());
            case REMOVED -> {
                checkOffset(cursor, event.getOffset());
                // No bytes can have followed the end of a sealed segment.
                boolean isComplete = cursor.sealed && event.getError().getReason() == ErrorReason.SEGMENT_NOT_FOUND;
                if (event.hasError() && !isComplete) {
                    reportError(cursor, event, OptionalLong.empty());
                }
                listener.onRemoved(cursor.segment);
                cursors.removeSegment(event.getSegmentId());
            }
            case KIND_UNSPECIFIED, UNRECOGNIZED ->
                throw newViolation("an event of the unknown kind " + event.getKindValue());
        }
    }

    private void reportError(Cursor cursor, PrefixEvent event, OptionalLong endOffset) {
        listener.onError(new DeliveryError(
                cursor.segment, cursor.offset, endOffset, new RequestRefusedException(event.getError())));
    }

    private Cursor requireCursor(long segmentId) {
        Cursor cursor = cursors.findCursor(segmentId);
        if (cursor == null) {
            throw newViolation("segment %s before its discovery".formatted(segmentId));
        }
        return cursor;
    }

    private void checkOffset(Cursor cursor, long offset) {
        if (offset != cursor.offset) {
            throw newViolation("offset %s of segment %s, but expected %s"
                    .formatted(offset, cursor.segment.segmentId(), cursor.offset));
        }
    }

    private RequestRefusedException newViolation(String received) {
        return new RequestRefusedException(
                ErrorReason.INTERNAL,
                "subscription to prefix '%s' received %s".formatted(consumer.getNamePrefix(), received));
    }
}
