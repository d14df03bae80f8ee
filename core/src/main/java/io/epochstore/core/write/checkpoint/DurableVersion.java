package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.metadata.MetadataView;

/** One durable journal version with exactly its tables. Immutable. */
public record DurableVersion(JournalState journal, MetadataView metadata) {}
