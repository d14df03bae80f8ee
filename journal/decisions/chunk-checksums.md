# Where a chunk's checksums go

**Problem.** A ranged read must be verified in one round trip from the extent's row alone, and a segment chunk should be
composed from existing buffers without a copy. These options were compared by calculation; only the last was built.

| Option | Drawback |
|---|---|
| Checksums in the extent row | 3.9 KB for each 64 MB chunk, in tables that hold millions of rows |
| A checksum after each block | One GET, but the bytes are no longer contiguous, so every read and write splices at each block |
| One table in the footer | A small extent in a pack needs a second GET |
| **A table after each extent** | A read in the middle of a large extent needs a second, parallel GET |

A plain CRC32C accepts intact bytes from the wrong object, and a ranged read never sees the footer that names the key.
Each entry is therefore masked with a hash of the extent's identity. Masking the result, rather than seeding the
computation, lets the history generator reuse precomputed block checksums for any key.

## One pass in compaction

Compaction verified its inputs and then computed the output's checksums, because the blocks of the two do not align. Cutting the bytes at
both kinds of boundary gives at most two pieces for each block, whose checksums combine into both. That saves one of two passes.
The remaining one takes 0.10 CPU-seconds for each compacted GB (one profile on a shared machine).

| Not built | Reason |
|---|---|
| Deriving the output's checksums from the stored ones, reading only the shorter piece | Nothing on the node would verify the bytes before their last other copy is marked |
| Deriving a checkpoint's checksums from those of the appends | By calculation it saves 0.04 s a GB: appends that cross a block are read anyway, and all are decoded |
