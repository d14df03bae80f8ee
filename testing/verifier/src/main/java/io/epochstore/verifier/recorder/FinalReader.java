package io.epochstore.verifier.recorder;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.harness.task.Tasks;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;

/** Reads every retained byte of a finished history's segments, and appends the calls to that history. */
public final class FinalReader {
    private static final int READ_BYTES = 1_000_000 * Payload.WORD_BYTES;
    private static final int CONCURRENCY = 8;

    private FinalReader() {}

    public static void readSegments(List<String> addresses, Path historyPath)
            throws IOException, InterruptedException, ExecutionException {
        Set<String> names = new TreeSet<>();
        for (Call call : HistoryFile.readCalls(historyPath)) {
            if (call.request() instanceof Request.Create(String name)) {
                names.add(name);
            }
        }
        try (HistoryFile history = HistoryFile.openForAppend(historyPath);
                var client = new RecordingClient(Call.READ_BACK_CLIENT, new ClientConfig(addresses), history)) {
            // Without a retention policy, the start offset is constant during the reads.
            Tasks.runForEach(
                    names,
                    CONCURRENCY,
                    name -> client.findSegment(name)
                            .flatMap(segment -> client.setRetention(segment.segmentId(), RetentionPolicy.KEEP_ALL))
                            .ifPresent(segment -> readSegment(client, segment)));
        }
    }

    private static void readSegment(RecordingClient client, Result.Description segment) {
        for (long offset = Payload.alignOffset(segment.startOffset());
                offset < segment.length();
                offset += READ_BYTES) {
            client.readRange(segment.segmentId(), offset, READ_BYTES);
        }
    }
}
