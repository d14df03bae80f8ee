# What holds heap in `core` and the native API

Four independent finds ended nodes with valid or refused requests. Each was memory that its charge did not cover, so we listed every allocation
that grows with input or outlives a response. The list comes from reading the code; only the rows marked *new* have a test of their heap or charge.

| Allocation | Grows with | Bound |
|---|---|---|
| Encoded requests | Request size | `requests` |
| The only request of a call, on the heap | Its uncompressed size | *New:* `requests`, fourfold. It stays encoded until its turn, where it was parsed on arrival to up to fifty times its size |
| Parsed annotations of an append | 256 KiB of input, about 10 MB | One request for each event loop |
| Metadata of a valid append | Items and values | Append budget |
| Metadata of a refused append | Items | *New:* dropped in validation |
| Attributes that conditions load and pin | Items, and formerly stored values | *New:* a digest, within the charge of the item |
| Segment, name and writer rows of bulk creates and opens | Items | Append budget while pinned, then `RowCacheBudget`. A writer's row has a constant size |
| Duplicates and failures of a batch | Appends | Append budget, until the reply |
| Replies of `OpenWriter` across containers | Items | `calls` |
| A request that awaits its receipts, also after its call has ended | Calls | `calls`, which charged nothing before. No test |
| Oversized names of a query that awaits its container | 16 KiB a call | `calls`, which charged nothing before. No test |
| Decoded holds and defaults: retention, commands, listings | Rules times containers | *New:* `NodeRuleCache`, 24 MB cached and 24 MB loading; at most 8,192 shared prefix rules besides |
| Replay of the live log for a scan | Formerly all puts of the segment | The page, and the deletions in its range; one replay for each container |
| Read-ahead of attribute scans and listings | Expired and deleted rows | *New:* the query's charge, or one of four permits |
| Rows of `MeasureUsage` and `MeasureRemovedBytes` | Formerly all segments of the live log | *New:* pages of 1,024, within their charge |
| Fixed structures of a container | Containers | *New:* 40 KB each, which the append budget yields beyond 256. Placement limits their number (`ContainerLimits`) |
| Tasks and requests of background jobs | Containers | *New:* 128 passes of each job |
| Waits that have timed out | Duration of an outage | *New:* unlinked |

## Still without a budget

- The tasks of checkpoints and publications: up to three for each container while the store is slow.
- Table blocks that a row load has received while an earlier one is outstanding: up to 8 MB for each load, and four loads for each container.
- `ChangeRules` and `ImportMetadata` of up to 1 MiB are charged 16 KiB while they await receipts, once their call has ended.
- The overdraft of the append budget: a quarter, and then one request. The shares do not cover it. The largest charge of a request fell from
  over 3 GB to under 400 MB, which stands for less than 60 MB of heap.

## Options

| Problem | Rejected | Chosen |
|---|---|---|
| Conditions | Splitting a batch: its parts must stay in order across refusals, and the values would still be loaded | Digests remove the dependence on stored data |
| Rules | Sharing alone: holds on single segments differ between containers. Charging each command for a set: 35 MB for a creation. A budget held while pinned: a busy container would never release it | Commands fetch the set when they are next, and retain nothing |
| Long scans | Smaller read-ahead under contention: thousands of scans still hold a block for each run while they wait | Start again with a permit |

A wrong guess: that a client could hold parsed requests by withholding its half-close. A test showed that gRPC delivers the only request of a call
with the half-close. Only the tenant's queue held them.
