package io.epochstore.core.format.log;

/** Receives the range and the checksum of each append of a segment. */
@FunctionalInterface
public interface AppendVisitor {
    void visitAppend(long offset, int length, int crc32c);
}
