package io.epochstore.server.rpc.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PausedStreamsTest {
    @Test
    void longestPausedStreamsResumeBeyondLimit() {
        var streams = new PausedStreams();
        var condition = new CompletableFuture<Boolean>();
        List<CompletableFuture<?>> pauses = Stream.<CompletableFuture<?>>generate(() -> streams.pauseUntil(condition))
                .limit(100)
                .toList();

        assertThat(pauses)
                .filteredOn(pause -> !pause.isDone())
                .isEqualTo(pauses.subList(100 - PausedStreams.MAX_STREAMS, 100));
        condition.complete(true);
        assertThat(pauses).allMatch(CompletableFuture::isDone);
    }
}
