package io.epochstore.server.listener;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.epochstore.protocol.ProtocolLimits;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;

/**
 * Parses a request only after it has checked its size and counted its items, and retains no unknown field. Two bytes of either
 * would otherwise become an object of up to a hundred. Requests have repeated fields only at their top level. Thread-safe.
 */
public final class BoundedRequestParser<T> implements MethodDescriptor.Marshaller<T> {
    private final Class<T> requestClass;
    private final Message prototype;
    private final Parser<? extends Message> parser;
    private final RequestLimit limit;

    private BoundedRequestParser(Class<T> requestClass, Message prototype, RequestLimit limit) {
        this.requestClass = requestClass;
        this.prototype = prototype;
        this.parser = DiscardUnknownFieldsParser.wrap(prototype.getParserForType());
        this.limit = limit;
    }

    /** Replaces a generated marshaller. A method with a marshaller of its own applies the limits itself. */
    public static <T> MethodDescriptor.Marshaller<T> forMethod(MethodDescriptor<T, ?> method) {
        return method.getRequestMarshaller() instanceof MethodDescriptor.PrototypeMarshaller<T> generated
                        && generated.getMessagePrototype() instanceof Message prototype
                ? new BoundedRequestParser<>(generated.getMessageClass(), prototype, RequestLimit.forMethod(method))
                : method.getRequestMarshaller();
    }

    @Override
    public T parse(InputStream stream) {
        byte[] request = limit.readRequest(stream);
        try {
            checkItemCounts(CodedInputStream.newInstance(request));
            return requestClass.cast(parser.parseFrom(request));
        } catch (IOException failure) {
            throw limit.toMalformedStatus(failure).asRuntimeException();
        }
    }

    @Override
    public InputStream stream(T request) {
        throw new UnsupportedOperationException("a server sends no requests");
    }

    private void checkItemCounts(CodedInputStream input) throws IOException {
        int[] itemCounts = new int[prototype.getDescriptorForType().getFields().size()];
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field =
                    prototype.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || !field.isRepeated()) {
                input.skipField(tag);
                continue;
            }
            itemCounts[field.getIndex()] += skipItems(input, tag, field);
            if (itemCounts[field.getIndex()] > ProtocolLimits.MAX_BATCH_ITEMS) {
                throw Status.INVALID_ARGUMENT
                        .withDescription("the batch has too many %s; the limit is %s"
                                .formatted(field.getName(), ProtocolLimits.MAX_BATCH_ITEMS))
                        .asRuntimeException();
            }
        }
    }

    /** Skips the value that follows {@code tag}, and returns the number of its items. */
    private static int skipItems(CodedInputStream input, int tag, FieldDescriptor field) throws IOException {
        if (!field.isPackable() || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            input.skipField(tag);
            return 1;
        }
        int itemTag =
                tag - WireFormat.WIRETYPE_LENGTH_DELIMITED + field.getLiteType().getWireType();
        int outerLimit = input.pushLimit(input.readRawVarint32());
        int itemCount = 0;
        for (; !input.isAtEnd(); itemCount++) {
            input.skipField(itemTag);
        }
        input.popLimit(outerLimit);
        return itemCount;
    }
}
