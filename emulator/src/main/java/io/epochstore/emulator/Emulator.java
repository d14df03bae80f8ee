package io.epochstore.emulator;

import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.http.ConnectionSecurity;
import io.epochstore.emulator.http.HttpServer;
import io.epochstore.emulator.http.RequestProcessor;
import io.epochstore.emulator.injection.FaultInjector;
import io.epochstore.emulator.injection.LatencyInjector;
import io.epochstore.emulator.s3.S3Service;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.statistics.RequestCounters;
import io.epochstore.emulator.storage.Storage;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Random;

/** A running S3-subset server. Thread-safe. */
public final class Emulator implements AutoCloseable {
    private static final int EVENT_LOG_CAPACITY = 1_000_000;

    private final Storage storage;
    private final EmulatorControl control;
    private final HttpServer server;
    private final String scheme;

    private Emulator(EmulatorOptions options, ConnectionSecurity security, Storage storage) throws IOException {
        Random random = new Random(options.seed());
        LatencyInjector latencies = new LatencyInjector(options.profile(), new Random(random.nextLong()));
        FaultInjector faults = new FaultInjector(random);
        RequestCounters counters = new RequestCounters();
        EventLog events = new EventLog(EVENT_LOG_CAPACITY);
        S3Service service = new S3Service(storage, faults, events);
        this.storage = storage;
        scheme = security.getScheme();
        control = new LocalControl(storage, options.virtualObjects(), latencies, faults, counters, events);
        server = new HttpServer(
                options.address(),
                security,
                storage,
                new RequestProcessor(service, latencies, faults, counters, control));
    }

    /** Starts an emulator without TLS or authentication. */
    public static Emulator start(EmulatorOptions options) throws IOException {
        return start(options, ConnectionSecurity.NONE);
    }

    /** Starts an emulator, which serves requests when this returns. */
    public static Emulator start(EmulatorOptions options, ConnectionSecurity security) throws IOException {
        Storage storage = new Storage(options.dataDirectory(), options.memoryLimitBytes());
        try {
            for (String bucket : options.buckets()) {
                storage.createBucket(bucket);
            }
            storage.loadVirtualObjects(options.virtualObjects());
            return new Emulator(options, security, storage);
        } catch (IOException | RuntimeException e) {
            storage.close();
            throw e;
        }
    }

    /** Returns the endpoint for path-style S3 clients and for {@link EmulatorClient}. */
    public URI getEndpoint() {
        return URI.create(scheme + "://" + NetUtil.toSocketAddressString(server.getAddress()));
    }

    public EmulatorControl getControl() {
        return control;
    }

    /** Makes {@code sizeBytes} of memory resident now, so that later uploads do not wait for page faults. Blocks. */
    public void preallocateMemory(long sizeBytes) throws IOException {
        storage.preallocateMemory(sizeBytes);
    }

    /** Stops the server. Requests that are held or in progress are abandoned. */
    @Override
    public void close() {
        server.close();
        try {
            storage.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
