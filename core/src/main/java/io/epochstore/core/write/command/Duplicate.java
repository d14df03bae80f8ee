package io.epochstore.core.write.command;

import io.epochstore.core.api.WriterKey;

/** A retry of the applied append {@code sequence}, sent by {@code generation} of {@code writer}. */
record Duplicate(WriterKey writer, long generation, long sequence, long fingerprint) {}
