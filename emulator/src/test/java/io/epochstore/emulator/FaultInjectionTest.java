package io.epochstore.emulator;

import static io.epochstore.emulator.EmulatorFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.control.EventPage;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.control.Operation;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.control.Traffic;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FaultInjectionTest {
    private EmulatorFixture fixture;
    private EmulatorControl control;

    @BeforeEach
    void startEmulator() throws IOException {
        fixture = new EmulatorFixture(EmulatorOptions.inMemory());
        control = fixture.control;
    }

    @AfterEach
    void stopEmulator() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 503, 409})
    void selectsByClientOperationKeyAndCount(int status) {
        control.addFault(FaultRule.of(new FaultAction.Fail(status))
                .withClients(List.of("node-1"))
                .withOperations(Operation.PUT)
                .withKeyPattern("/log/")
                .withMaxCount(1));
        assertThat(fixture.sendRequest("PUT", "/data/c/log/0", "x", "User-Agent", "app/node-10")
                        .statusCode())
                .isEqualTo(200);
        assertThat(fixture.getObject("c/log/0").statusCode()).isEqualTo(200);
        assertThat(fixture.putObject("c/pack/0", "x")).isEqualTo(200);
        assertThat(fixture.putObject("c/log/1", "x")).isEqualTo(status);
        assertThat(fixture.putObject("c/log/1", "x")).isEqualTo(200);
    }

    @Test
    void selectsTheGivenFraction() {
        long faultId = control.addFault(FaultRule.of(new FaultAction.Fail(500)).withFraction(0.25));
        long failureCount = IntStream.range(0, 400)
                .filter(_ -> fixture.getObject("key").statusCode() == 500)
                .count();
        assertThat(failureCount).isBetween(70L, 130L).isEqualTo(control.getMatchCount(faultId));
    }

    @Test
    void throttlesRequestsAboveTheRate() {
        control.addFault(FaultRule.of(new FaultAction.Throttle(0.001)));
        assertThat(fixture.putObject("key", "x")).isEqualTo(200);
        assertThat(fixture.getObject("key").body()).contains("<Code>SlowDown</Code>");
        control.clearFaults();
        assertThat(fixture.getObject("key").body()).isEqualTo("x");
    }

    @Test
    void failsDeletionPerKey() {
        fixture.putObject("kept", "x");
        fixture.putObject("deleted", "x");
        control.addFault(FaultRule.of(new FaultAction.FailKeyDeletion()).withKeyPattern("kept"));
        String batch =
                "<Delete><Object><Key>kept</Key></Object><Object><Key>deleted</Key></Object><Quiet>true</Quiet></Delete>";
        assertThat(fixture.sendRequest("POST", "/data?delete", batch).body())
                .contains("<Error><Key>kept</Key>")
                .doesNotContain("<Deleted>");
        assertThat(fixture.getObject("kept").statusCode()).isEqualTo(200);
        assertThat(fixture.getObject("deleted").statusCode()).isEqualTo(404);
    }

    @Test
    void executesRequestWhoseResponseIsLost() {
        control.addFault(FaultRule.of(new FaultAction.LoseResponse()).withOperations(Operation.PUT));
        assertThatThrownBy(() -> fixture.putObject("key", "x")).hasCauseInstanceOf(IOException.class);
        assertThat(fixture.getObject("key").body()).isEqualTo("x");
    }

    @Test
    void neverExecutesDroppedRequest() throws InterruptedException {
        long faultId = control.addFault(FaultRule.of(new FaultAction.Drop()));
        var response = fixture.startRequest("PUT", "/data/key", "x");
        waitUntil(() -> control.getMatchCount(faultId) == 1);
        assertThat(response).isNotDone();
        control.removeFault(faultId);
        assertThatThrownBy(response::join).hasCauseInstanceOf(IOException.class);
        assertThat(fixture.getObject("key").statusCode()).isEqualTo(404);
    }

    @Test
    void executesHeldRequestAfterItsClientHasDisconnected() throws IOException, InterruptedException {
        long faultId = control.addFault(FaultRule.of(new FaultAction.Hold()));
        fixture.sendRawBytes("PUT /data/key HTTP/1.1\r\nContent-Length: 4\r\n\r\nlate")
                .close();
        waitUntil(() -> control.getMatchCount(faultId) == 1);
        control.disableFault(faultId);
        assertThat(fixture.getObject("key").statusCode()).isEqualTo(404);
        control.removeFault(faultId);
        waitUntil(() -> control.getStatistics().storedObjectCount() == 1);
        assertThat(fixture.getObject("key").body()).isEqualTo("late");
    }

    @Test
    void skipsListingAfterItsClientHasDisconnected() throws IOException, InterruptedException {
        long faultId = control.addFault(FaultRule.of(new FaultAction.Hold()));
        // A connection's requests execute in order, so the PUT's effect proves that the listing has ended.
        try (Socket socket = fixture.sendRawBytes(
                "GET /data?list-type=2 HTTP/1.1\r\n\r\nPUT /data/key HTTP/1.1\r\nContent-Length: 4\r\n\r\nlate")) {
            waitUntil(() -> control.getMatchCount(faultId) == 1);
            socket.shutdownOutput();
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        control.removeFault(faultId);
        waitUntil(() -> control.getStatistics().storedObjectCount() == 1);
        assertThat(control.getEvents(0).events()).extracting(StoreEvent::type).doesNotContain(StoreEvent.Type.LISTED);
    }

    @Test
    void damagesReadsButNotTheObject() {
        fixture.putObject("key", "0000");
        control.addFault(FaultRule.of(new FaultAction.CorruptRead()).withMaxCount(1));
        assertThat(fixture.getObject("key").body()).isEqualTo("0010");
        control.addFault(FaultRule.of(new FaultAction.ShortRead()));
        assertThatThrownBy(() -> fixture.getObject("key")).hasCauseInstanceOf(IOException.class);
        control.clearFaults();
        assertThat(fixture.getObject("key").body()).isEqualTo("0000");
    }

    @Test
    void slowsDownTheCurrentProfile() throws InterruptedException {
        long faultId =
                control.addFault(FaultRule.of(new FaultAction.SlowDown(1e6)).withKeyPattern("slow"));
        assertThat(fixture.putObject("slow-without-latency", "x")).isEqualTo(200);
        control.setProfile(LatencyProfile.S3_STANDARD);
        var response = fixture.startRequest("PUT", "/data/slow", "x");
        waitUntil(() -> control.getMatchCount(faultId) == 2);
        assertThat(fixture.sendRequest("GET", "/data?list-type=2", "").body()).contains("<KeyCount>1</KeyCount>");
        assertThat(response).isNotDone();
    }

    @Test
    void concurrentBodiesShareTheLowestBandwidthLimit() {
        control.addFault(FaultRule.of(new FaultAction.LimitBandwidth(1e9)));
        control.addFault(FaultRule.of(new FaultAction.LimitBandwidth(1e6)));
        String content = "x".repeat(100_000);
        long startNanos = System.nanoTime();

        var concurrentPut = fixture.startRequest("PUT", "/data/first", content);
        assertThat(fixture.putObject("second", content)).isEqualTo(200);
        assertThat(concurrentPut.join().statusCode()).isEqualTo(200);
        assertThat(fixture.getObject("first").body()).isEqualTo(content);

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(300_000_000L);
    }

    @Test
    void recordsTrafficAndEvents() {
        fixture.putObject("key", "12345");
        fixture.getObject("key", "Range", "bytes=0-1");
        fixture.sendRequest("GET", "/data?list-type=2&prefix=k", "");
        fixture.sendRequest("DELETE", "/data/key", "", "User-Agent", "app/node-2");
        assertThat(control.getStatistics().traffic())
                .containsExactly(
                        new Traffic("node-1", Operation.PUT, 1, 5),
                        new Traffic("node-1", Operation.GET, 1, 2),
                        new Traffic("node-1", Operation.LIST, 1, 0),
                        new Traffic("node-2", Operation.DELETE, 1, 0));
        EventPage page = control.getEvents(0);
        assertThat(page.events())
                .extracting(event -> event.type() + " " + event.key() + " " + event.sizeBytes())
                .containsExactly("CREATED key 5", "LISTED k 0", "DELETED key 5");
        assertThat(control.getEvents(page.nextSequence()).events()).isEmpty();
    }

    @Test
    void validatesRulesGivenAsJson() {
        assertThat(fixture.sendRequest(
                                "POST", "/_control/faults", "{\"action\": {\"type\": \"fail\", \"status\": 200}}")
                        .body())
                .contains("status 200");
        assertThat(fixture.sendRequest(
                                "POST", "/_control/faults", "{\"action\": {\"type\": \"drop\"}, \"client\": \"a\"}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(fixture.sendRequest(
                                "POST", "/_control/faults", "{\"action\": {\"type\": \"fail\", \"status\": 503}}")
                        .body())
                .isEqualTo("1\n");
        assertThat(fixture.putObject("key", "x")).isEqualTo(503);
    }
}
