package io.epochstore.server.rpc.append;

import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.server.listener.FrameCall;
import io.epochstore.server.listener.FrameMethod;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An {@link AppendStream} on the frame transport. Its payloads stay in the buffer that received them. */
final class AppendFrameHandler implements FrameMethod.Handler {
    private final FrameCall call;
    private final AppendStream stream;

    AppendFrameHandler(AppendMethod method, FrameCall call) {
        this.call = call;
        this.stream = new AppendStream(method, call.getAccess(), call.getControl(), this::sendResponse);
        call.readOnTick();
    }

    @Override
    public CompletableFuture<?> onRequest(ByteBuf body) {
        return stream.submitMessage(AppendMessage.decodeFrame(body));
    }

    @Override
    public void onClose() {
        stream.close();
    }

    private void sendResponse(List<BatchReplies> batches, List<Receipt> receipts) {
        var errors = new ByteArrayOutputStream(0);
        int count = 0;
        for (BatchReplies batch : batches) {
            count += batch.getCount();
            for (ErrorDetail error : batch.errors()) {
                if (error != null) {
                    errors.writeBytes(error.toByteArray());
                }
            }
        }
        byte[] trailer =
                AppendResponse.newBuilder().addAllReceipts(receipts).build().toByteArray();
        ByteBuf frame = call.allocateResponse(
                        Integer.BYTES + count * FrameFormat.REPLY_RECORD_BYTES + errors.size() + trailer.length)
                .writeIntLE(count);
        for (BatchReplies batch : batches) {
            for (int index = 0; index < batch.getCount(); index++) {
                ErrorDetail error = batch.getError(index);
                frame.writeLongLE(batch.requestIds().get(index))
                        .writeLongLE(batch.results().getOffset(index))
                        .writeIntLE(error == null ? 0 : error.getSerializedSize());
            }
        }
        call.sendFrame(frame.writeBytes(errors.toByteArray()).writeBytes(trailer), 0);
    }
}
