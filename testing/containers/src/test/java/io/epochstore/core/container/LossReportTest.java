package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.container.TestCluster.Writer;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LossReportTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheLatestOwnerLogsAnAcknowledgedSequenceThatItLacks(boolean isFenced) {
        String log = captureLog(() -> runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = cluster.createSegment(owner, "truck");
            cluster.sleepMillis(2000);
            if (isFenced) {
                cluster.append(cluster.openContainer("b"), writer.newAppend(1, "one"));
            }

            cluster.assertFailure(
                    isFenced ? ErrorCode.NOT_OWNER : ErrorCode.DATA_CORRUPTED,
                    cluster.startAppend(owner, writer.newAppend(2, 1, Append.ANY_OFFSET, "two")));
        }));

        assertThat(log.contains("may have lost a log chunk")).isEqualTo(!isFenced);
    }

    private static String captureLog(Runnable action) {
        PrintStream original = System.err;
        var output = new ByteArrayOutputStream();
        System.setErr(new PrintStream(output, true, UTF_8));
        try {
            action.run();
        } finally {
            System.setErr(original);
        }
        return output.toString(UTF_8);
    }
}
