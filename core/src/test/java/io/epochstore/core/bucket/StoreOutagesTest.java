package io.epochstore.core.bucket;

import static io.epochstore.core.bucket.BucketFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreOutagesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startOutlastsServerErrorsAndWrong404s(boolean reportsAbsent) {
        runScenario(1, fixture -> {
            StoreFault fault = reportsAbsent
                    ? new StoreFault.ReportAbsent()
                    : new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
            fixture.getStore("format0")
                    .setFaultInjector(request ->
                            request.operation() == StoreRequest.Operation.READ ? fault : new StoreFault.None());
            CompletableFuture<ClusterRecord> start =
                    fixture.scheduler.fork("start", () -> loadCluster(fixture, "format0"));
            fixture.scheduler.sleep(Duration.ofMinutes(1));

            fixture.setFailing("format0", false);

            assertThat(fixture.scheduler.await(start)).isEqualTo(fixture.cluster);
        });
    }

    @Test
    void unformattedBucketAndDeniedAccessEndTheStart() {
        runScenario(1, fixture -> {
            fixture.getStore("format0").setFaultInjector(_ -> new StoreFault.Fail(ObjectStoreException.Kind.REJECTED));

            assertThatThrownBy(() -> loadCluster(fixture, "empty")).hasMessageContaining("is not formatted");
            assertThatThrownBy(() -> loadCluster(fixture, "format0")).isInstanceOf(ObjectStoreException.class);
        });
    }

    private static ClusterRecord loadCluster(BucketFixture fixture, String uri) {
        return StoreOutages.awaitResult(
                fixture.environment,
                () -> ClusterRecord.loadAndVerify(List.of(fixture.openBucket(uri)), fixture.environment));
    }
}
