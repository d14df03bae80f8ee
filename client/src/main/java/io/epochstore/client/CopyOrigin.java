package io.epochstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ImportMetadataRequest.ImportedAttribute;
import java.util.Optional;

/**
 * The reserved attribute in which a restore or recovery records its source. A copy inherits the attributes of its source, and so has one
 * for each segment from which it descends.
 *
 * @param importToken the creation token of that copy
 * @param copiedOffset that copy's bytes below this offset are those of its source
 */
record CopyOrigin(long importToken, String sourceName, long copiedOffset) {
    static final long NAMESPACE = -4;

    /** An export that continues after this key begins with the origins. */
    static final ImportedAttribute PRECEDING_KEY = ImportedAttribute.newBuilder()
            .setNamespaceId(NAMESPACE - 1)
            .setIndex(Long.MIN_VALUE)
            .build();

    static Optional<CopyOrigin> parseAttribute(ImportedAttribute attribute) {
        ByteString value = attribute.getValue();
        return attribute.getNamespaceId() == NAMESPACE && value.size() >= Long.BYTES
                ? Optional.of(new CopyOrigin(
                        attribute.getIndex(),
                        value.substring(Long.BYTES).toStringUtf8(),
                        value.asReadOnlyByteBuffer().getLong()))
                : Optional.empty();
    }

    /** Returns whether a repair has stored this in place of origins that it may have lost. */
    boolean isLost() {
        return sourceName.isEmpty();
    }

    ImportedAttribute toAttribute() {
        return ImportedAttribute.newBuilder()
                .setNamespaceId(NAMESPACE)
                .setIndex(importToken)
                .setValue(ByteString.copyFrom(Longs.toByteArray(copiedOffset))
                        .concat(ByteString.copyFrom(sourceName, UTF_8)))
                .setExpiryOffset(Long.MAX_VALUE)
                .build();
    }
}
