package io.epochstore.verifier.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Writes calls as JSON lines, and owns the clock that orders them. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .registerSubtypes(Request.class.getPermittedSubclasses())
            .registerSubtypes(Result.class.getPermittedSubclasses())
            .build();

    private final BufferedWriter output;
    private final long originMicros;
    private final long originNanos = System.nanoTime();

    private HistoryFile(BufferedWriter output, long minimumMicros) {
        this.output = output;
        this.originMicros = Math.max(minimumMicros, System.currentTimeMillis() * 1000);
    }

    /** Creates {@code path}, which must not exist. */
    public static HistoryFile create(Path path) throws IOException {
        return new HistoryFile(Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW), 0);
    }

    /** Opens a finished history for further calls, whose times follow all recorded ones. */
    public static HistoryFile openForAppend(Path path) throws IOException {
        long lastMicros =
                readCalls(path).stream().mapToLong(Call::endMicros).max().orElse(0);
        return new HistoryFile(Files.newBufferedWriter(path, StandardOpenOption.APPEND), lastMicros + 1);
    }

    public static List<Call> readCalls(Path path) throws IOException {
        try (MappingIterator<Call> calls = JSON.readerFor(Call.class).readValues(path.toFile())) {
            return calls.readAll();
        }
    }

    public long getTimeMicros() {
        return originMicros + (System.nanoTime() - originNanos) / 1000;
    }

    /** Records a call that ends now. */
    public void addCall(String client, long startMicros, long segmentId, Request request, Result result) {
        long resolvedId = segmentId == Call.NO_SEGMENT && result instanceof Result.Description description
                ? description.segmentId()
                : segmentId;
        var call = new Call(client, startMicros, getTimeMicros(), resolvedId, request, result);
        try {
            output.write(JSON.writeValueAsString(call) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Records a fault that ends now. */
    public void addFault(FaultKind kind, String target, long startMicros) {
        addCall(
                Call.SCENARIO_CLIENT,
                startMicros,
                Call.NO_SEGMENT,
                new Request.InjectFault(kind, target),
                new Result.Done());
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
