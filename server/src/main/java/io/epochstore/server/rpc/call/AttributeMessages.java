package io.epochstore.server.rpc.call;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.AttributeCondition;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.AttributePut;
import java.util.Optional;

/** Converts the protocol's attribute messages. The container validates the results. */
public final class AttributeMessages {
    private AttributeMessages() {}

    public static AppendMetadata toMetadata(AppendAnnotation annotation) {
        return new AppendMetadata(
                toUpdate(annotation.getAttributes()),
                Calls.toOptional(annotation.hasEventTimeMillis(), annotation.getEventTimeMillis()));
    }

    /** Decodes the encoding of an {@link AttributeChanges}. */
    public static AttributeUpdate decodeUpdate(ByteString changes) {
        try {
            return toUpdate(AttributeChanges.parseFrom(changes));
        } catch (InvalidProtocolBufferException failure) {
            throw new IllegalArgumentException("changes is not an encoded AttributeChanges", failure);
        }
    }

    public static AttributeUpdate toUpdate(AttributeChanges changes) {
        return new AttributeUpdate(
                Lists.transform(changes.getConditionsList(), AttributeMessages::toCondition),
                Lists.transform(changes.getDeletionsList(), AttributeMessages::toRange),
                Lists.transform(changes.getPutsList(), AttributeMessages::toPut));
    }

    public static AttributeRange toRange(AttributeInterval interval) {
        return new AttributeRange(interval.getNamespaceId(), interval.getFirstIndex(), interval.getLastIndex());
    }

    public static AttributeEntry toEntry(Attribute attribute) {
        return AttributeEntry.newBuilder()
                .setIndex(attribute.key().index())
                .setValue(UnsafeByteOperations.unsafeWrap(attribute.value().toByteArray()))
                .build();
    }

    private static AttributeUpdate.Condition toCondition(AttributeCondition condition) {
        return new AttributeUpdate.Condition(
                new AttributeKey(condition.getNamespaceId(), condition.getIndex()),
                condition.hasExpectedValue() ? Optional.of(toValue(condition.getExpectedValue())) : Optional.empty());
    }

    private static AttributeUpdate.Put toPut(AttributePut put) {
        return new AttributeUpdate.Put(
                new AttributeKey(put.getNamespaceId(), put.getIndex()),
                toValue(put.getValue()),
                put.getExpiresWithAppend());
    }

    private static AttributeValue toValue(ByteString bytes) {
        return AttributeValue.wrap(bytes.toByteArray());
    }
}
