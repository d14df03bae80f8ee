# Packs against a local spool

A slow segment's byte is written three times (log, pack, segment chunk) and read once. A spool on local disk would replace the pack's
PUT and GET. The expectation was a large gain in CPU time.

Commit `9bc550a` has the spool's data path only: it keeps packs in local files, without fsync. A complete spool must also retain the
log, index it, and refill after a takeover, so this prototype bounds the gain from above. It cannot survive a move, so takeover and
read speed were not compared. [node-cpu.md](../experiments/node-cpu.md) gives the method.

| Variant | MB per CPU-second | `ackP99Ms` | Written and read per byte | PUTs per GB | Dollars per TB |
|---|---|---|---|---|---|
| Packs; direct chunks from 8 MB | 111.3, 111.5 | 261, 256 | 3.03, 1.03 | 2,378, 2,372 | 12.36, 12.33 |
| Spool | 113.8, 113.8 | 259, 255 | 2.24, 0.23 | 2,350, 2,347 | 12.12, 12.10 |
| Direct and final chunks from 1 MB | 120.0, 119.0 | 266, 259 | 2.63, 0.64 | 2,494, 2,488 | 12.92, 12.88 |
| Three times the checkpoint thresholds | 112.9, 113.3 | 256, 259 | 3.02, 1.02 | 2,379, 2,364 | 12.37, 12.29 |

Packs stay, and the next commit removed the prototype. [direct-chunks.md](direct-chunks.md) revisits the last two rows.

- The spool gains 2% in CPU time and in request cost. The page cache costs almost as much as a plaintext socket. That does not pay
  for a disk and a refill. With TLS the gain should be larger; that was not measured.
- Chunks of 1 MB gain 7%, but use up the budget of 2,500 PUTs per GB. They also stay small for the whole retention period, which
  multiplies table rows and the GETs of a replay.
- The last row is no evidence about larger buffers: it changed neither the bytes written nor the RSS. The script raised the append
  budget through an environment variable, which the harness removes, so memory pressure presumably kept the checkpoints small.
