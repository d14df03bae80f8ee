package io.epochstore.core.checkpoint;

import io.epochstore.core.journal.JournalState;
import io.epochstore.core.metadata.MetadataView;

/** One durable journal version with exactly its tables. Immutable. */
public record DurableVersion(JournalState journal, MetadataView metadata) {}
