package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.AttributeCondition;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.AttributePut;

/**
 * An atomic change of one segment's attributes: if all conditions hold, the deletions apply, and then the puts in order. It has
 * at most 128 items, and 8 KiB of new and expected values. Not thread-safe; a request takes a copy.
 *
 * <p>A key is a namespace, which is not negative, and a signed index. A value has at most 4 KiB.
 */
public final class AttributeUpdate {
    private final AttributeChanges.Builder changes = AttributeChanges.newBuilder();

    /** Adds the condition that the attribute has {@code expectedValue}. */
    public AttributeUpdate requireValue(long namespace, long index, ByteString expectedValue) {
        changes.addConditions(createCondition(namespace, index).setExpectedValue(expectedValue));
        return this;
    }

    /** Adds the condition that the attribute does not exist. */
    public AttributeUpdate requireAbsent(long namespace, long index) {
        changes.addConditions(createCondition(namespace, index));
        return this;
    }

    /** Deletes the attributes from {@code firstIndex} to {@code lastIndex}, both inclusive. */
    public AttributeUpdate deleteRange(long namespace, long firstIndex, long lastIndex) {
        changes.addDeletions(createInterval(namespace, firstIndex, lastIndex));
        return this;
    }

    /** Sets an attribute until it is replaced or deleted, or its segment is deleted. */
    public AttributeUpdate put(long namespace, long index, ByteString value) {
        changes.addPuts(createPut(namespace, index, value));
        return this;
    }

    /** Sets an attribute that also ends when the append that carries this update is completely truncated. */
    public AttributeUpdate putUntilTruncated(long namespace, long index, ByteString value) {
        changes.addPuts(createPut(namespace, index, value).setExpiresWithAppend(true));
        return this;
    }

    AttributeChanges toMessage() {
        return changes.build();
    }

    static AttributeInterval createInterval(long namespace, long firstIndex, long lastIndex) {
        return AttributeInterval.newBuilder()
                .setNamespaceId(namespace)
                .setFirstIndex(firstIndex)
                .setLastIndex(lastIndex)
                .build();
    }

    private static AttributeCondition.Builder createCondition(long namespace, long index) {
        return AttributeCondition.newBuilder().setNamespaceId(namespace).setIndex(index);
    }

    private static AttributePut.Builder createPut(long namespace, long index, ByteString value) {
        return AttributePut.newBuilder()
                .setNamespaceId(namespace)
                .setIndex(index)
                .setValue(value);
    }
}
