package io.epochstore.emulator.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.control.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestLatencyTest {
    @ParameterizedTest
    @CsvSource({
        "s3-standard, PUT, 0, 0, false, 28, 0.37",
        "s3-standard, PUT, 4096, 0, false, 28, 0.37",
        "s3-standard, PUT, 131072, 0, false, 45, 0.37",
        "s3-standard, PUT, 262144, 0, false, 55, 0.37",
        "s3-standard, PUT, 1048576, 0, false, 75, 0.37",
        "s3-standard, PUT, 64000000, 0, false, 95, 0.37",
        "s3-standard, HEAD, 0, 0, false, 26, 0.5",
        "s3-standard, GET, 0, 0, true, 110, 0.26",
        "s3-standard, DELETE, 0, 1000, false, 328, 0.37",
        "s3-standard, LIST, 0, 1000, false, 500, 0.25",
        "s3-express, PUT, 1048576, 0, false, 6, 0.7",
        "s3-express, GET, 0, 0, true, 2.5, 0.57",
        "s3-express, DELETE, 0, 10, false, 9, 0.7",
        "s3-express, LIST, 0, 0, false, 300, 0.25"
    })
    void followsTheProfile(
            String profileName,
            Operation operation,
            long uploadBytes,
            int keyCount,
            boolean isCold,
            double medianMillis,
            double sigma) {
        for (double normalSample : new double[] {-1, 0, 2.33}) {
            RequestLatency latency = RequestLatency.compute(
                    LatencyProfile.parse(profileName), operation, uploadBytes, isCold, normalSample);
            assertThat(latency.getServiceNanos(keyCount) / 1e6)
                    .isCloseTo(medianMillis * Math.exp(sigma * normalSample), withinPercentage(0.001));
            assertThat(latency.getTransferNanos(90_000_000)).isCloseTo(1_000_000_000, withinPercentage(0.001));
        }
    }
}
