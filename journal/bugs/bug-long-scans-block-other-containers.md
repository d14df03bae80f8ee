# Long scans of one container blocked those of the others

Found by a model that reviewed the [heap limits](../decisions/heap-inventory.md). While the table GETs of one container hung, three scans there
blocked the long scans of all containers. With writes and repeated lookups, the node then ran out of heap.

**Cause.** A scan held one of the node's four permits across store reads. Each waiter retained its snapshot, and so the headers of released log chunks.

**Fix.** `LongScanQueue` runs one long scan at a time in each container. A query waits for that without a snapshot, and starts again.
The node's permits only enable read-ahead, so no scan waits for them. One permit for each container alone would have failed with three affected containers.

**Test.** `TableOutageIsolationTest.longScanDoesNotWaitForOtherContainers` and `waitingLongScanTakesANewSnapshot`.

**Cost.** A container runs one long scan where it ran up to four. Without a permit, a scan reads one block with each GET: 14 simulated seconds for
4,000 attributes of the largest size. A scan whose call had ended still ran, until [a later fix](bug-lookups-repeat-long-scans.md).
