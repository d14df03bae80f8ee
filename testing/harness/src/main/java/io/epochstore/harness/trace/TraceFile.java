package io.epochstore.harness.trace;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries a {@link ShardTrace} from a load generator to a checker of the same version. The file has a JSON header,
 * followed by the packed appends of each segment and the packed deliveries of each subscription.
 */
public final class TraceFile {
    private static final int MAGIC = 0x45505431; // "EPT1"
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Header(
            LoadSummary summary,
            List<TracedSegment> segments,
            List<Long> tailedSegmentIds,
            List<ReadSample> randomReads,
            List<ReadSample> catchUpReads,
            List<ReadSample> timeLookups,
            Violations.Summary violations) {}

    private TraceFile() {}

    public static void writeTrace(ShardTrace trace, Path file) throws IOException {
        Header header = new Header(
                trace.summary(),
                trace.segments().stream().map(SegmentTrace::getSegment).toList(),
                trace.tails().stream()
                        .map(tail -> tail.getSegmentTrace().getSegment().id())
                        .toList(),
                trace.randomReads(),
                trace.catchUpReads(),
                trace.timeLookups(),
                trace.violations().toSummary());
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            output.writeInt(MAGIC);
            writeJson(output, header);
            for (SegmentTrace segment : trace.segments()) {
                segment.writeTo(output);
            }
            for (TailTrace tail : trace.tails()) {
                tail.writeTo(output);
            }
        }
    }

    public static ShardTrace readTrace(Path file, PreloadedBytes preloadedBytes) throws IOException {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            if (input.readInt() != MAGIC) {
                throw new IOException(file + " is not a trace file");
            }
            Header header = readJson(input, Header.class);
            Violations violations = new Violations();
            violations.addAll(header.violations());
            Map<Long, SegmentTrace> segments = new LinkedHashMap<>();
            for (TracedSegment segment : header.segments()) {
                SegmentTrace trace = new SegmentTrace(segment, preloadedBytes, violations);
                trace.readFrom(input);
                segments.put(segment.id(), trace);
            }
            List<TailTrace> tails = new ArrayList<>();
            for (long segmentId : header.tailedSegmentIds()) {
                TailTrace tail = new TailTrace(requireNonNull(segments.get(segmentId)), violations);
                tail.readFrom(input);
                tails.add(tail);
            }
            return new ShardTrace(
                    header.summary(),
                    List.copyOf(segments.values()),
                    tails,
                    header.randomReads(),
                    header.catchUpReads(),
                    header.timeLookups(),
                    violations);
        } catch (EOFException e) {
            throw new IOException(file + " is truncated", e);
        }
    }

    static void writeJson(DataOutput output, Record value) throws IOException {
        byte[] json = JSON.writeValueAsBytes(value);
        output.writeInt(json.length);
        output.write(json);
    }

    static <T extends Record> T readJson(DataInput input, Class<T> type) throws IOException {
        byte[] json = new byte[input.readInt()];
        input.readFully(json);
        return JSON.readValue(json, type);
    }
}
