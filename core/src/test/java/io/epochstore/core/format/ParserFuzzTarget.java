package io.epochstore.core.format;

import static io.epochstore.core.format.SampleObjects.GOLDEN;
import static io.epochstore.core.format.SampleObjects.SEGMENT_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Verify;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Jazzer's entry point to every parser of stored bytes. The first input byte selects a {@link Parser}. If its highest bit
 * is clear, the remainder gets a valid length and checksum, so that mutations reach the code behind the checksum.
 *
 * <p>A parser must return, or throw {@link CorruptObjectException} or {@link IncompatibleStoreException}.
 */
public final class ParserFuzzTarget {
    private static final int RAW_INPUT_FLAG = 0x80;
    private static final Map<String, byte[]> GOLDEN_OBJECTS =
            ObjectArchive.readObjects(Format.VERSION, SampleObjects.GOLDEN_FILE);
    private static final InMemoryObjectStore OBJECTS = new InMemoryObjectStore();
    private static final ContainerStore STORE = SampleObjects.openStore(OBJECTS);
    private static final Scheduler SCHEDULER = new InlineScheduler();
    private static final TableStore TABLES = SampleObjects.openTables(STORE, SCHEDULER);
    private static final List<Parser> PARSERS = List.of(
            new Parser(ClusterRecord.KEY, _ -> ClusterRecord.load(List.of(OBJECTS))),
            new Parser(
                    "c7/epoch/E3", _ -> EpochRecord.read(STORE, 3).orElseThrow().getPermanentSeals()),
            new Parser("c7/E1/journal/O1", _ -> readJournal(new JournalKey(STORE.containerId(), 1, 1))),
            new Parser(GOLDEN.getJournalKey(15).format(), _ -> readJournal(GOLDEN.getJournalKey(15))),
            new Parser(GOLDEN.getJournalKey(16).format(), _ -> readJournal(GOLDEN.getJournalKey(16))),
            new Parser(GOLDEN.getLogKey().format(), _ -> readLog()),
            new Parser(GOLDEN.getPackKey().format(), _ -> readChunk(GOLDEN.getPackKey())),
            new Parser(GOLDEN.getSegmentChunkKey().format(), _ -> readChunk(GOLDEN.getSegmentChunkKey())),
            new Parser(GOLDEN.getTableKey().format(), sizeBytes -> readTable(Format.VERSION, sizeBytes)));
    private static final int EPOCH_SELECTOR = 1;
    private static final int TABLE_BLOCK_SELECTOR = PARSERS.size();
    private static final int KEY_SELECTOR = TABLE_BLOCK_SELECTOR + 1;
    private static final int FIRST_VERSION_BLOCK_SELECTOR = KEY_SELECTOR + 1;
    private static final int COMPRESSED_EXTENT_SELECTOR = FIRST_VERSION_BLOCK_SELECTOR + 1;
    private static final int COMPRESSED_FOOTER_SELECTOR = COMPRESSED_EXTENT_SELECTOR + 1;
    private static final CompressedChunkFuzzer COMPRESSED_CHUNK = new CompressedChunkFuzzer(SCHEDULER);

    /** Reads the golden object {@code key} with its envelope replaced; {@code reader} gets the replacement's length. */
    private record Parser(String key, IntConsumer reader) {
        byte[] getEnvelope() {
            byte[] object = GOLDEN_OBJECTS.get(key);
            byte[] suffix = Arrays.copyOfRange(object, SampleObjects.findEnvelope(object), object.length);
            return Arrays.copyOf(suffix, Envelope.readLength(key, suffix));
        }

        void parseEnvelope(byte[] envelope) {
            byte[] object = GOLDEN_OBJECTS.get(key);
            int start = SampleObjects.findEnvelope(object);
            byte[] suffix = Arrays.copyOfRange(object, start + getEnvelope().length, object.length);
            boolean endsWithFooterLength = suffix.length == Integer.BYTES;
            OBJECTS.getObjects()
                    .put(
                            key,
                            Bytes.concat(
                                    Arrays.copyOf(object, start),
                                    envelope,
                                    endsWithFooterLength ? Ints.toByteArray(envelope.length) : suffix));
            reader.accept(envelope.length);
        }
    }

    private ParserFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        try {
            if (input.length > 1) {
                parseInput(input);
            }
        } catch (CorruptObjectException | IncompatibleStoreException expected) {
            // The only failures that malformed input may cause.
        }
    }

    /** Returns valid inputs for every selector. */
    static List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        for (int selector = 0; selector < PARSERS.size(); selector++) {
            byte[] envelope = PARSERS.get(selector).getEnvelope();
            seeds.add(createInput(selector | RAW_INPUT_FLAG, envelope));
            seeds.add(createInput(selector, removeFrame(envelope)));
            seeds.add(createInput(KEY_SELECTOR, PARSERS.get(selector).key().getBytes(UTF_8)));
        }
        seeds.add(createInput(TABLE_BLOCK_SELECTOR, getTableBlock(GOLDEN_OBJECTS)));
        // The epoch record and the writer rows of format 1 lack fields, which takes other paths through their parsers.
        Map<String, byte[]> firstObjects = ObjectArchive.readObjects(Format.FIRST_VERSION, SampleObjects.GOLDEN_FILE);
        seeds.add(createInput(
                EPOCH_SELECTOR,
                removeFrame(firstObjects.get(PARSERS.get(EPOCH_SELECTOR).key()))));
        seeds.add(createInput(FIRST_VERSION_BLOCK_SELECTOR, getTableBlock(firstObjects)));
        seeds.add(createInput(COMPRESSED_EXTENT_SELECTOR, COMPRESSED_CHUNK.getExtentBytes()));
        seeds.add(createInput(COMPRESSED_FOOTER_SELECTOR, removeFrame(COMPRESSED_CHUNK.getFooterEnvelope())));
        return seeds;
    }

    private static byte[] getTableBlock(Map<String, byte[]> objects) {
        byte[] table = objects.get(GOLDEN.getTableKey().format());
        return Arrays.copyOf(table, SampleObjects.findEnvelope(table));
    }

    private static byte[] removeFrame(byte[] envelope) {
        return Arrays.copyOfRange(envelope, Envelope.PREFIX_BYTES, envelope.length - Integer.BYTES);
    }

    static void parseInput(byte[] input) {
        int selector = (input[0] & (RAW_INPUT_FLAG - 1)) % (COMPRESSED_FOOTER_SELECTOR + 1);
        byte[] content = Arrays.copyOfRange(input, 1, input.length);
        if (selector == KEY_SELECTOR) {
            String text = new String(content, UTF_8);
            ChunkKey.parse(text)
                    .ifPresent(key -> Verify.verify(key.format().equals(text), "%s is not canonical", text));
        } else if (selector == TABLE_BLOCK_SELECTOR) {
            parseTableBlock(Format.VERSION, content);
        } else if (selector == FIRST_VERSION_BLOCK_SELECTOR) {
            parseTableBlock(Format.FIRST_VERSION, content);
        } else if (selector == COMPRESSED_EXTENT_SELECTOR) {
            COMPRESSED_CHUNK.parseExtent(content);
        } else if (selector == COMPRESSED_FOOTER_SELECTOR) {
            COMPRESSED_CHUNK.parseFooter(addFrame(content));
        } else {
            PARSERS.get(selector).parseEnvelope((input[0] & RAW_INPUT_FLAG) == 0 ? addFrame(content) : content);
        }
    }

    private static byte[] createInput(int selector, byte[] content) {
        return Bytes.concat(new byte[] {(byte) selector}, content);
    }

    private static byte[] addFrame(byte[] content) {
        return new BinaryWriter()
                .writeRawBytes("EPST".getBytes(UTF_8))
                .writeInt(Envelope.PREFIX_BYTES + content.length + Integer.BYTES)
                .writeRawBytes(content)
                .writeChecksum()
                .toByteArray();
    }

    private static void readJournal(JournalKey key) {
        if (JournalRecord.readSlot(STORE, key)
                instanceof Slot.Written<JournalRecord>(JournalRecord.Snapshot(JournalState state), long _)) {
            var writer = new BinaryWriter();
            state.writeTo(writer);
            JournalState copy = JournalState.readFrom(new BinaryReader(key.format(), writer.toByteArray()), key);
            Verify.verify(copy.equals(state), "%s changed to %s when encoded again", state, copy);
        }
    }

    private static void readLog() {
        var reader = new LogReader(STORE);
        if (reader.readSlot(GOLDEN.getLogKey()) instanceof Slot.Written<StoredLogHeader> written) {
            reader.readChunk(written.content().header()).orElseThrow().close();
        }
    }

    private static void readChunk(ChunkKey key) {
        var reader = new ChunkReader(STORE, SCHEDULER);
        reader.readExtents(reader.readFooter(key)).forEach(ByteBuf::release);
    }

    private static void parseTableBlock(int formatVersion, byte[] block) {
        byte[] entries = new BinaryWriter()
                .writeBytes(GOLDEN.describeTable(formatVersion, 2, 1).lastKey())
                .writeVarInt(block.length)
                .writeInt(Checksums.computeCrc32c(block, 0, block.length))
                .toByteArray();
        byte[] index = Envelope.encode(STORE.clusterId(), GOLDEN.getTableKey(), entries);
        OBJECTS.getObjects().put(GOLDEN.getTableKey().format(), Bytes.concat(block, index));
        readTable(formatVersion, index.length);
    }

    private static void readTable(int formatVersion, int indexSizeBytes) {
        int sizeBytes = OBJECTS.getObjects().get(GOLDEN.getTableKey().format()).length;
        var rows = new MetadataView(
                STORE.containerId(),
                TABLES.openView(List.of(GOLDEN.describeTable(formatVersion, sizeBytes, indexSizeBytes))));
        var _ = rows.getSegmentId(SampleObjects.NAME);
        var _ = rows.getProgress(SEGMENT_ID);
        var _ = rows.findOffsetByTime(SEGMENT_ID, 0, SampleObjects.TIME_MILLIS);
        var _ = rows.scanSegments(0).toList();
        var _ = rows.scanPendingMarks(0).toList();
        var _ = rows.scanWriters(SEGMENT_ID).toList();
        var _ = rows.scanPacks().toList();
        var _ = rows.scanGarbage().toList();
        var _ = rows.scanAllExtents()
                .filter(extent -> !extent.isDamaged())
                .map(ExtentRow::getLocation)
                .toList();
        var _ = rows.scanDamagedExtents().toList();
        var _ = rows.scanQuarantine().toList();
    }

    /** Runs each task in the call that starts it, which is enough for reads of a store that never blocks. */
    private static final class InlineScheduler implements Scheduler {
        @Override
        public void start(String name, Runnable task) {
            task.run();
        }

        @Override
        public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            Verify.verify(future.isDone(), "a read waits for a task that has not run");
        }

        @Override
        public SerialExecutor newSerialExecutor() {
            throw new UnsupportedOperationException("parsers use no executor");
        }
    }
}
