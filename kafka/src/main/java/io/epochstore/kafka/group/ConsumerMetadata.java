package io.epochstore.kafka.group;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Readable;

/**
 * Limits the subscriptions and assignments of classic consumers. They are opaque bytes of their requests, but the state machine parses and
 * indexes them. Methods throw {@link GroupMaxSizeReachedException} beyond the limit.
 */
final class ConsumerMetadata {
    /** The topics and partitions of one request. It equals the limit on a request's own fields. */
    private static final int MAX_FIELD_COUNT = 1 << 17;

    private ConsumerMetadata() {}

    static int countSubscriptionFields(JoinGroupRequestData request) {
        return countFields(
                request.protocolType(),
                request.protocols().stream()
                        .map(JoinGroupRequestData.JoinGroupRequestProtocol::metadata)
                        .toList(),
                (reader, version) -> new ConsumerProtocolSubscription().read(reader, (short)
                        Math.min(version, ConsumerProtocolSubscription.HIGHEST_SUPPORTED_VERSION)));
    }

    static void checkAssignments(String protocolType, SyncGroupRequestData request) {
        var _ = countFields(
                protocolType,
                request.assignments().stream()
                        .map(SyncGroupRequestData.SyncGroupRequestAssignment::assignment)
                        .toList(),
                (reader, version) -> new ConsumerProtocolAssignment()
                        .read(reader, (short) Math.min(version, ConsumerProtocolAssignment.HIGHEST_SUPPORTED_VERSION)));
    }

    private static int countFields(String protocolType, List<byte[]> messages, BiConsumer<Readable, Short> parser) {
        int fieldCount = 0;
        for (byte[] message : protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE) ? messages : List.<byte[]>of()) {
            var reader = new CountingReader(message, fieldCount);
            try {
                parser.accept(reader, reader.readShort());
            } catch (GroupMaxSizeReachedException refusal) {
                throw refusal;
            } catch (RuntimeException _) {
                // The state machine stops at the same field, and decides the response.
            }
            fieldCount = reader.fieldCount;
        }
        return fieldCount;
    }

    private static final class CountingReader extends ByteBufferAccessor {
        int fieldCount;

        /** The value of the latest field if that was an int, or else 0. */
        private int latestInt;

        CountingReader(byte[] message, int fieldCount) {
            super(ByteBuffer.wrap(message));
            this.fieldCount = fieldCount;
        }

        @Override
        public short readShort() {
            checkCount(++fieldCount);
            latestInt = 0;
            return super.readShort();
        }

        @Override
        public int readInt() {
            checkCount(++fieldCount);
            latestInt = super.readInt();
            return latestInt;
        }

        /** A parser calls it between the size of a collection and its allocation. */
        @Override
        public int remaining() {
            checkCount(Math.min(latestInt, super.remaining()));
            return super.remaining();
        }

        private static void checkCount(int count) {
            if (count > MAX_FIELD_COUNT) {
                throw new GroupMaxSizeReachedException(
                        "the request names more than " + MAX_FIELD_COUNT + " topics and partitions");
            }
        }
    }
}
