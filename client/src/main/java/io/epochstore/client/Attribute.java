package io.epochstore.client;

import com.google.protobuf.ByteString;

/** One entry of a namespace of a segment's attributes. */
public record Attribute(long index, ByteString value) {}
