package io.epochstore.core.container;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A container that reads its segment chunks through the HTTP transport, in real time. */
class SlowResponseTest {
    private static final String BUCKET_PATH = "/bucket/";
    private static final int SEGMENT_BYTES = 4 << 20;

    private final Environment environment = SystemEnvironment.create();
    private final InMemoryObjectStore objects = new InMemoryObjectStore(environment.clock()::currentTimeMillis);
    private final AtomicInteger slowResponseBytes = new AtomicInteger();

    /** Takes the 10 s after which the transport first measures the rate of a response. */
    @Test
    void largeReadOutlastsOneSlowResponse() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext(BUCKET_PATH, this::serveRange);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        var uri = new StoreUri(
                "bucket",
                "",
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                null);
        try (S3Stores stores = S3Stores.open(List.of(uri), environment, ByteBufAllocator.DEFAULT, "a")) {
            Container container = createContainer(stores.getStore());
            try {
                container.open(TakeoverHint.NONE).join();
                String expectedText = "x".repeat(SEGMENT_BYTES);
                long segmentId = storeSegmentChunk(container, expectedText);

                CompletableFuture<Boolean> isEqual = environment
                        .scheduler()
                        .fork("read", () -> readAll(container, segmentId).equals(expectedText));

                assertThat(isEqual).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
                assertThat(slowResponseBytes).hasValueGreaterThanOrEqualTo(SEGMENT_BYTES);
            } finally {
                container.close();
            }
        } finally {
            server.stop(0);
        }
    }

    /** Sends the first response at 2 kB/s, and later ones at once. */
    private void serveRange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String key = exchange.getRequestURI().getPath().substring(BUCKET_PATH.length());
            byte[] content = requireNonNull(objects.getObjects().get(key));
            List<String> range = Splitter.onPattern("[=-]")
                    .splitToList(requireNonNull(exchange.getRequestHeaders().getFirst("Range")));
            int startOffset = Integer.parseInt(range.get(1));
            int endOffset = Math.min(Integer.parseInt(range.get(2)) + 1, content.length);
            boolean isSlow = slowResponseBytes.compareAndSet(0, endOffset - startOffset);
            exchange.getResponseHeaders()
                    .set("Content-Range", "bytes " + startOffset + "-" + (endOffset - 1) + "/" + content.length);
            exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
            exchange.sendResponseHeaders(206, endOffset - startOffset);
            int offset = startOffset;
            for (; isSlow && offset + 200 < endOffset; offset += 200) {
                exchange.getResponseBody().write(content, offset, 200);
                exchange.getResponseBody().flush();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
            exchange.getResponseBody().write(content, offset, endOffset - offset);
        }
    }

    private Container createContainer(ObjectStore httpStore) {
        ObjectStore bucket = new ForwardingObjectStore(objects) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                return selectStore(key).read(key, range);
            }

            @Override
            public CompletableFuture<Optional<ObjectContent>> readAsync(
                    String key, ByteRange range, Scheduler scheduler) {
                return selectStore(key).readAsync(key, range, scheduler);
            }

            private ObjectStore selectStore(String key) {
                return key.contains("/segment/") ? httpStore : objects;
            }
        };
        return new ContainerRuntime(
                        environment,
                        BucketDirectory.ofSingleBucket(bucket),
                        ByteBufAllocator.DEFAULT,
                        TestCluster.CLUSTER,
                        "a",
                        TestConfigs.withoutCompression(ContainerConfig.DEFAULT))
                .createContainer(TestCluster.CONTAINER_ID);
    }

    private static long storeSegmentChunk(Container container, String text) {
        long segmentId = container
                .createSegment("truck", RetentionPolicy.KEEP_ALL, 0)
                .join()
                .segmentId();
        var writerId = new UUID(0, 1);
        long generation = container
                .openWriters(List.of(new WriterKey(segmentId, writerId)))
                .join()
                .getFirst()
                .getOrThrow()
                .generation();
        var writer = new Writer(segmentId, writerId, generation);
        assertThat(container
                        .append(List.of(writer.newAppend(1, text)), () -> {})
                        .join()
                        .getFirst()
                        .getOrThrow())
                .isZero();
        container.compactNow().join();
        return segmentId;
    }

    private static String readAll(Container container, long segmentId) {
        var text = new StringBuilder();
        try (RangeRead read = container.openRead(segmentId, 0, Long.MAX_VALUE).join()) {
            for (var next = read.readNext().join();
                    next.isPresent();
                    next = read.readNext().join()) {
                text.append(next.get().toString(UTF_8));
                next.get().release();
            }
        }
        return text.toString();
    }
}
