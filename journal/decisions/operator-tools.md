# Operator tools

Times are from the setup in [the figures of 0.1.0](../experiments/figures-of-0.1.0.md#command-line), with the versions alternating, unless
stated otherwise.

## Quadratic lookups during a large deletion

`fsck` did not finish in five minutes while 100,000 one-byte chunks were being deleted. To classify a marked chunk it
looked for the next extent, and crossed every tombstone up to the first live row. The audit used the same lookup.

`MetadataView.isReferenced` now starts at the segment's marked offset, and scans nothing for a segment without a row.
Both cases of the test, each with `fsck` halfway through, take 17 s together on contended cores. A cache of the last empty
range per page of keys was rejected without a trial: it would only divide the cost by the page size.

## `fsck` was bound by latency

With 3 GB in one container, eight readers each fetched 2 MiB at a time: 14.8, 14.5 and 14.7 s, the slowest data command.
More readers per container would multiply the memory of a check of 16 busy containers. An extent's parts are instead read
in parallel only while few extents are in progress: 5.6, 6.2 and 5.6 s.

## Start-up

The first guess was class loading. A class-loading log instead showed about 1.2 s of 2.7 s in picocli, which built the parser of
every command.

| Option | `segment read` of a small segment | Decision |
|---|---|---|
| Build only the named command | Median 3.1 s to 2.6 s; user CPU 5.2 s to 3.6 s | Kept |
| A dynamic class-data archive | 3.6 s to 2.6 s, but 5.8 s when it is written (single runs, contended cores) | Not kept: it needs a writable cache per build |
| That archive, and only the C1 compiler | 2.1 s (likewise) | Not kept: its cost for large TLS transfers was not measured |

The archive trial exposed a bug. The JVM wrote its warnings to standard output, so reading an empty segment printed 17,901
bytes. Any JVM warning could have done that. `conf/tool.jvm-options` now sends them to standard error.

## Export beside a live owner

Pinning a version would need a write. `export` instead fixes the segment's id and length, and recovers a newer version
when an object is absent. The absence is a loss only if that version still maps the offset to the same object.
