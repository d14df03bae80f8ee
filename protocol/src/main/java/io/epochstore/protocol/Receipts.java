package io.epochstore.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.ReceiptList;
import io.grpc.Metadata;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** Creates receipts, and carries them in the headers of a call and of its response. */
public final class Receipts {
    /** A node ignores further receipts of one container in a request. */
    public static final int MAX_PER_CONTAINER = 16;

    /** Holds a {@link ReceiptList}. */
    public static final Metadata.Key<byte[]> HEADER =
            Metadata.Key.of("epochstore-receipts-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private Receipts() {}

    public static Receipt createReceipt(int containerId, long epoch, long claimId, long logOffset) {
        return Receipt.newBuilder()
                .setContainerId(containerId)
                .setEpoch(epoch)
                .setClaimId(claimId)
                .setLogOffset(logOffset)
                .setCrc32C(computeChecksum(containerId, epoch, claimId, logOffset))
                .build();
    }

    /** A receipt that was corrupted in transit would report a loss for as long as its client runs. */
    public static boolean isIntact(Receipt receipt) {
        return receipt.getCrc32C()
                == computeChecksum(
                        receipt.getContainerId(), receipt.getEpoch(), receipt.getClaimId(), receipt.getLogOffset());
    }

    public static void writeHeader(Metadata headers, List<Receipt> receipts) {
        headers.put(
                HEADER,
                ReceiptList.newBuilder().addAllReceipts(receipts).build().toByteArray());
    }

    /** Returns no receipt if the header is absent or malformed. */
    public static List<Receipt> readHeader(Metadata headers) {
        byte[] value = headers.get(HEADER);
        try {
            return value == null ? List.of() : ReceiptList.parseFrom(value).getReceiptsList();
        } catch (InvalidProtocolBufferException malformed) {
            return List.of();
        }
    }

    /** Copies the header, if {@code source} has it. */
    public static void copyHeader(Metadata source, Metadata target) {
        byte[] value = source.get(HEADER);
        if (value != null) {
            target.put(HEADER, value);
        }
    }

    private static int computeChecksum(int containerId, long epoch, long claimId, long logOffset) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(4 * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(containerId)
                .putLong(epoch)
                .putLong(claimId)
                .putLong(logOffset)
                .flip());
        return (int) checksum.getValue();
    }
}
