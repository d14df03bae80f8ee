package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.table.Row;
import java.util.List;
import java.util.function.Consumer;

/** Extent rows of one container in their stored encoding, which takes about a third of the heap of their objects. Immutable. */
public final class EncodedExtents {
    private final RowCodec codec;
    private final byte[] bytes;

    public EncodedExtents(int containerId, List<ExtentRow> extents) {
        codec = new RowCodec(containerId);
        var writer = new BinaryWriter();
        for (ExtentRow extent : extents) {
            Row row = RowCodec.encodeExtent(extent);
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
