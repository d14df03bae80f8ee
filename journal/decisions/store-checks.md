# Refusing stores that lose data

## Non-atomic create-if-absent

The start-up probe created an existing key again, which SeaweedFS 4.09 refuses correctly. It accepts overlapping PUTs of a new key, and so lost
acknowledged bytes. `AtomicCreateProbe` runs two tests in parallel:

- Four simultaneous PUTs, in 3 to 20 rounds. No further round starts after 200 ms.
- A fast PUT while another has paused in the middle of its body. MinIO locks the key during an upload, so the pause must end without the fast
  PUT's response: it lasts at most 250 ms.

| Store | `format`, five runs | `node` |
|---|---|---|
| SeaweedFS 4.09 | Refused five times, by both tests | Refused |
| SeaweedFS 4.18 | Accepted | Served an append |
| MinIO 2025-01-20, one server with one drive or with four | Accepted | Served an append |
| MinIO 2025-01-20, four servers | Refused five times, as distributed | Refused; passed the probe and served with `accept-unsafe-bucket` |

## Distributed MinIO

It fails only around its own failures, so no probe of its behavior exposes it.

| Signal | Result |
|---|---|
| `Server` and `X-Amz-Id-2` | Identify MinIO, but not its mode |
| `X-Minio-Write-Quorum` of the health endpoint | 3 for four servers, but also for one server with four drives |
| The admin API | Not tried: a node must not need administrative credentials |
| GET `/minio/grid/v1` (chosen) | An empty 403 in distributed mode; otherwise an S3 error document |

That route is internal, so a later MinIO release may go unrecognized. It is requested only from a server that looks like MinIO.
