package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.table.Row;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Extent rows of one container in their stored encoding, which takes about a third of the heap of their objects. Immutable. */
public final class EncodedExtents {
    private final RowCodec codec;
    private final byte[] bytes;

    public EncodedExtents(int containerId, int extentCount, IntFunction<ExtentRow> createExtent) {
        codec = new RowCodec(containerId);
        var writer = new BinaryWriter();
        for (int index = 0; index < extentCount; index++) {
            Row row = RowCodec.encodeExtent(createExtent.apply(index));
            writer.writeBytes(row.getKey()).writeBytes(row.getValue());
        }
        bytes = writer.toByteArray();
    }

    /** Decodes the rows in their original order. */
    public void forEachExtent(Consumer<ExtentRow> action) {
        var reader = new BinaryReader("unpublished extents", bytes);
        while (reader.hasRemaining()) {
            action.accept(codec.decodeExtent(new Row(reader.readBytes(), reader.readBytes())));
        }
    }
}
