package io.epochstore.server.rpc;

import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** An {@link AppendResponse} that is encoded as it grows, so that a successful append needs no object. Not thread-safe. */
final class EncodedReplies {
    static final MethodDescriptor.Marshaller<EncodedReplies> MARSHALLER = new ResponseMarshaller();

    /** Three tags, a length and two 64-bit varints. */
    private static final int MAX_SUCCESS_BYTES = 24;

    private byte[] bytes = new byte[1024];
    private CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    private int replyCount;

    int getReplyCount() {
        return replyCount;
    }

    void addSuccess(long requestId, long offset) {
        startReply(MAX_SUCCESS_BYTES);
        try {
            output.writeTag(AppendResponse.REPLIES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(CodedOutputStream.computeInt64Size(AppendReply.REQUEST_ID_FIELD_NUMBER, requestId)
                    + CodedOutputStream.computeInt64Size(AppendReply.OFFSET_FIELD_NUMBER, offset));
            output.writeInt64(AppendReply.REQUEST_ID_FIELD_NUMBER, requestId);
            output.writeInt64(AppendReply.OFFSET_FIELD_NUMBER, offset);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    void addFailure(long requestId, ErrorDetail error) {
        AppendReply reply =
                AppendReply.newBuilder().setRequestId(requestId).setError(error).build();
        startReply(CodedOutputStream.computeMessageSize(AppendResponse.REPLIES_FIELD_NUMBER, reply));
        try {
            output.writeMessage(AppendResponse.REPLIES_FIELD_NUMBER, reply);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private void startReply(int maxReplyBytes) {
        replyCount++;
        if (output.spaceLeft() < maxReplyBytes) {
            int sizeBytes = getSizeBytes();
            bytes = Bytes.ensureCapacity(bytes, sizeBytes + maxReplyBytes, bytes.length);
            output = CodedOutputStream.newInstance(bytes, sizeBytes, bytes.length - sizeBytes);
        }
    }

    private int getSizeBytes() {
        return bytes.length - output.spaceLeft();
    }

    private static final class ResponseMarshaller implements MethodDescriptor.Marshaller<EncodedReplies> {
        @Override
        public InputStream stream(EncodedReplies replies) {
            return new ByteArrayInputStream(replies.bytes, 0, replies.getSizeBytes());
        }

        @Override
        public EncodedReplies parse(InputStream stream) {
            throw new UnsupportedOperationException("a node receives no append replies");
        }
    }
}
