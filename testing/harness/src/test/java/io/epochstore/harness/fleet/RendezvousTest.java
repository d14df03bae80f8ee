package io.epochstore.harness.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class RendezvousTest {
    @Test
    void reportsAFailureThatPrecedesTheBucketToAMachineThatStartsLast() throws Exception {
        System.setProperty("aws.accessKeyId", "epochstore");
        System.setProperty("aws.secretAccessKey", "epochstore");
        InetAddress loopback = InetAddress.getLoopbackAddress();
        int port;
        try (var socket = new ServerSocket(0, 1, loopback)) {
            port = socket.getLocalPort();
        }
        List<Member> members = HostList.parseLines(List.of("127.0.0.1 controller emulator generator"), port)
                .members();
        EmulatorOptions options = EmulatorOptions.inMemory()
                .withAddress(new InetSocketAddress(loopback, port))
                .withBuckets(List.of(members.getFirst().getName()));
        try (var rendezvous = new Rendezvous(HostList.formatStoreUri(members.subList(0, 1)), _ -> {});
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> emulatorExit = threads.submit(() -> {
                rendezvous.recordFailure("no memory", members.subList(1, 2));
                return null;
            });
            assertThat(rendezvous.findFailure()).isEmpty();

            try (var _ = Emulator.start(options)) {
                emulatorExit.get();
                rendezvous.recordFailure("a later failure", members.subList(0, 1));
                Future<?> controllerExit = threads.submit(() -> {
                    rendezvous.awaitFailureNoticed(members);
                    return null;
                });

                assertThat(rendezvous.findFailure()).hasValue("no memory");
                assertThat(controllerExit).isNotDone();
                rendezvous.recordFailure("a later failure", members.subList(2, 3));
                controllerExit.get();
            }
        }
    }
}
