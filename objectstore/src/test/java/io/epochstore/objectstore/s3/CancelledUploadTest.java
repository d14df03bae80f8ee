package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CancelledUploadTest {
    /** More than the buffers of two sockets hold. */
    private static final int BODY_BYTES = 64 << 20;

    @Test
    void cancellationResetsTheConnectionOfAnUnfinishedUpload() throws IOException, InterruptedException {
        Environment environment = SystemEnvironment.create();
        ByteBuf body = Unpooled.wrappedBuffer(new byte[BODY_BYTES]);
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                S3Stores stores = S3Stores.open(
                        StoreUri.parseList("s3://data?endpoint=http://127.0.0.1:" + server.getLocalPort()),
                        environment,
                        ByteBufAllocator.DEFAULT,
                        "test")) {
            StoreSession session =
                    StoreSession.openStandalone(stores.getBuckets().getFirst(), environment, RetryPolicy.BOUNDED);
            CompletableFuture<CreateResult> upload =
                    RequestClass.CHECKPOINT.call(() -> session.createAsync("pack", body, environment.scheduler()));
            try (Socket connection = server.accept()) {
                InputStream request = connection.getInputStream();
                request.skipNBytes(1 << 20);

                upload.cancel(false);
                while (body.refCnt() > 1) {
                    Thread.sleep(10);
                }

                assertThatThrownBy(() -> request.transferTo(OutputStream.nullOutputStream()))
                        .isInstanceOf(SocketException.class);
            }
        }
    }
}
