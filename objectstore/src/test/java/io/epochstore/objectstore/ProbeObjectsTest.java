package io.epochstore.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProbeObjectsTest {
    @Test
    void deletesOnlyExpiredProbeObjects() {
        var timeMillis = new AtomicLong(1_000_000);
        var bucket = new InMemoryObjectStore(timeMillis::get);
        var probes = new ProbeObjects(bucket, SystemEnvironment.create());
        String expiredKey = probes.generateKey();
        String expiredChunkKey = probes.generateChunkKey("log");
        timeMillis.addAndGet(ProbeObjects.MAX_AGE.toMillis());
        String recentKey = probes.generateKey();
        for (String key : List.of(expiredKey, expiredChunkKey, recentKey, "probe/foreign")) {
            bucket.create(key, Unpooled.wrappedBuffer(new byte[1]));
        }

        probes.deleteExpiredObjects();

        assertThat(bucket.getObjects()).containsOnlyKeys(recentKey, "probe/foreign");
    }
}
