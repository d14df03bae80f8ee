# How long a writer is remembered, and what a resend proves

## Problems

1. A writer's row expired after 7 idle days, once its last append was truncated. We had argued that a resend could then duplicate no
   *retained* append. That missed the documented restart: it opens the id, learns the last sequence 0, and appends everything again.
   An open writer that was merely idle failed with `WRITER_FENCED`.
2. Two concurrent opens of one id travelled in one request with one token. The node took the second for a retry, both callers got
   one generation, and 45 of 95 acknowledged appends were never stored.
3. A writer that knew of an acknowledged append that the store had lost got `SEQUENCE_GAP`, and no operator was told.

## Lifetime

| Option | Verdict |
|---|---|
| A longer timeout | The same fault, later |
| Expire only random ids, and refuse to open them again | `getWriterId` is public, so a random id can be stored and resumed. An idle open writer would still fail |
| Rebuild an expired row from the append's generation and acknowledged sequence | A resend of the last append, applied but never acknowledged, would apply twice |
| **Never expire; the client removes a writer that it cannot reopen** | Chosen. It deletes a background job, a setting and one use of clocks |

The cost is one row for each writer id that is dropped without a removal, until its segment is deleted. With two years of retention
such a row already stayed for two years.

A removal needs no tombstone. Generations come from a counter of the container, so a delayed append finds either no row or a later
generation. A delayed open can create the row again, which then stays.

## Opens

Refusing a request with a repeated key would have failed released clients, which send such requests. Instead each repetition derives
its own token. The second item then gets `VERSION_MISMATCH`, which those clients already answer with a new request that fences the first.

## Resends

The row keeps the length and CRC32C of each append whose offset it keeps. Two limits follow:

- A sequence at or below the writer's acknowledged sequence cannot be compared. That would need metadata for every append for ever.
  It gets `SEQUENCE_EXPIRED`, as before.
- The comparison reads the committed state, after the batch's new sequences have been applied. The Java client therefore sends no new
  sequence until its resends are acknowledged.

## Format versions

A first plan raised the version in every envelope. A paused owner of version 1 would then have met a seal that it reports as
incompatible instead of as fencing. Only the epoch record carries the version now; every contender reads it first.

## Checks

`WritersAreRemembered` replaces `OnlyIdleWritersExpire`, and is stricter: it excuses nothing, and `ReadsAreContiguous` no longer allows
ranges of unknown origin. The mutants `resend-not-compared` and `truncation-deletes-writers` show that it fails.
