package io.epochstore.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.WriterKey;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares {@link ReceivedHeader} and {@link EncodedReplies} with the generated code. */
class AppendCodecTest {
    private final Random random = new Random(1);

    @Test
    void intactAndDamagedHeadersDecodeAsInTheGeneratedParser() throws IOException {
        for (int round = 0; round < 5000; round++) {
            AppendHeader header = generateHeader();
            assertThat(header.getAllFields())
                    .containsOnlyKeys(AppendHeader.getDescriptor().getFields());
            var output = new ByteArrayOutputStream();
            header.writeDelimitedTo(output);
            byte[] bytes = output.toByteArray();
            assertThat(decodeHeader(bytes)).isPresent().isEqualTo(decodeWithGeneratedParser(bytes));

            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            assertThat(decodeHeader(bytes)).isEqualTo(decodeWithGeneratedParser(bytes));
        }
    }

    @Test
    void generatedParserDecodesTheReplies() throws IOException {
        var replies = new EncodedReplies();
        AppendResponse.Builder expected = AppendResponse.newBuilder();
        for (int index = 0; index < 1000; index++) {
            long requestId = generateNumber();
            if (index % 100 == 0) {
                ErrorDetail error =
                        ErrorDetail.newBuilder().setMessage("x".repeat(5000)).build();
                replies.addFailure(requestId, error);
                expected.addRepliesBuilder().setRequestId(requestId).setError(error);
            } else {
                long offset = generateNumber() - 1;
                replies.addSuccess(requestId, offset);
                expected.addRepliesBuilder().setRequestId(requestId).setOffset(offset);
            }
        }

        assertThat(AppendResponse.parseFrom(EncodedReplies.MARSHALLER.stream(replies)))
                .isEqualTo(expected.build());
    }

    private AppendHeader generateHeader() {
        return AppendHeader.newBuilder()
                .setRequestId(generateNumber())
                .setSegmentId(generateNumber())
                .setWriterIdHigh(generateNumber())
                .setWriterIdLow(generateNumber())
                .setGeneration(generateNumber())
                .setSequence(generateNumber())
                .setAcknowledgedSequence(generateNumber())
                .setExpectedOffset(generateNumber())
                .setCrc32C((int) generateNumber())
                .setLength((int) generateNumber())
                .build();
    }

    /** Returns a nonzero number of any encoded length. */
    private long generateNumber() {
        return (random.nextLong() >>> random.nextInt(Long.SIZE)) | 1;
    }

    private static Optional<ReceivedHeader> decodeHeader(byte[] bytes) throws IOException {
        try {
            return Optional.of(
                    ReceivedHeader.readHeader(CodedInputStream.newInstance(new ByteArrayInputStream(bytes))));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    private static Optional<ReceivedHeader> decodeWithGeneratedParser(byte[] bytes) throws IOException {
        try {
            AppendHeader header = CodedInputStream.newInstance(bytes)
                    .readMessage(AppendHeader.parser(), ExtensionRegistryLite.getEmptyRegistry());
            return Optional.of(new ReceivedHeader(
                    header.getRequestId(),
                    new WriterKey(header.getSegmentId(), header.getWriterIdHigh(), header.getWriterIdLow()),
                    header.getGeneration(),
                    header.getSequence(),
                    header.getAcknowledgedSequence(),
                    header.hasExpectedOffset() ? header.getExpectedOffset() : Append.ANY_OFFSET,
                    header.getCrc32C(),
                    header.getLength()));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}
