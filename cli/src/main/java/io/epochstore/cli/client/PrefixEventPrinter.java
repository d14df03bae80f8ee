package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.epochstore.cli.output.StandardOutput;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.protocol.Routing;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;

/** Prints each event of a prefix subscription as a line of JSON. Thread-safe. */
final class PrefixEventPrinter implements PrefixListener {
    private final JsonGenerator json;
    private final boolean keepGoing;
    private final boolean flushesEachLine;
    private final Runnable beforeFirstData;

    /** The containers that have had a data line. Confined to the listener's calls. */
    private final Set<Integer> containerIds = new HashSet<>();

    /** Set after a failed write, since the lines that were buffered then are lost. */
    private boolean failed;

    private interface Output {
        void writeJson() throws IOException;
    }

    /**
     * Unless {@code keepGoing}, an error ends the subscription instead of being printed.
     *
     * @param flushesEachLine whether a call returns only once its line is written, so that a position includes no other
     * @param beforeFirstData runs before the first data line of each container
     */
    PrefixEventPrinter(OutputStream output, boolean keepGoing, boolean flushesEachLine, Runnable beforeFirstData)
            throws IOException {
        this.beforeFirstData = beforeFirstData;
        this.keepGoing = keepGoing;
        this.flushesEachLine = flushesEachLine;
        json = new JsonFactory().createGenerator(output).setRootValueSeparator(null);
    }

    @Override
    public void onDiscovered(PrefixSegment segment, long offset) {
        printLine("discovered", segment, () -> json.writeNumberField("offset", offset));
    }

    @Override
    public void onData(PrefixSegment segment, long offset, ByteString data) {
        if (containerIds.add(Routing.getContainerOfSegment(segment.segmentId()))) {
            beforeFirstData.run();
        }
        printLine("data", segment, () -> {
            json.writeNumberField("offset", offset);
            json.writeBinaryField("data", data.toByteArray());
        });
    }

    @Override
    public void onSealed(PrefixSegment segment, long length) {
        printLine("sealed", segment, () -> json.writeNumberField("offset", length));
    }

    @Override
    public void onRemoved(PrefixSegment segment) {
        printLine("removed", segment, () -> {});
    }

    @Override
    public void onError(DeliveryError error) {
        if (!keepGoing) {
            throw error.cause();
        }
        printLine("error", error.segment(), () -> {
            json.writeNumberField("offset", error.offset());
            if (error.endOffset().isPresent()) {
                json.writeNumberField("endOffset", error.endOffset().getAsLong());
            }
            json.writeStringField("reason", error.cause().getReason().name());
            json.writeStringField("message", error.cause().getMessage());
        });
    }

    @Override
    public void onBatchEnd(PrefixSubscription subscription) {
        flushLines();
    }

    /** Returns only if every line so far has been written. */
    void flushLines() {
        write(json::flush);
    }

    private void printLine(String type, PrefixSegment segment, Output fields) {
        write(() -> {
            json.writeStartObject();
            json.writeStringField("type", type);
            json.writeStringField("name", segment.name());
            json.writeNumberField("segmentId", segment.segmentId());
            fields.writeJson();
            json.writeEndObject();
            json.writeRaw('\n');
            if (flushesEachLine) {
                json.flush();
            }
        });
    }

    private synchronized void write(Output output) {
        checkState(!failed, StandardOutput.FAILURE_MESSAGE);
        failed = true;
        try {
            output.writeJson();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        failed = false;
    }
}
