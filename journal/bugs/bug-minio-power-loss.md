# A power loss of single-server MinIO lost acknowledged appends

- **Found by** an independent model tester of recorded histories, on MinIO 2025-01-20 and ext4 with default options.
- **Symptom.** The last confirmed object was absent after the restart. If it was a pack, its owner published it and deleted the log, which was the
  intact copy. 5 of 5 runs lost bytes.
- **Cause.** MinIO confirms a PUT before its directory entry is durable.
- **Earlier attempt.** With the mount option `dirsync`, 4 of 4 runs lost nothing, but no node can check it, and refusing MinIO would leave no tested store.
- **Fix.** Only the last object was ever lost, because the `fdatasync` of the next PUT commits the file system's journal. On MinIO, each create therefore waits for a second PUT,
  of a new probe object. So does a create that finds its key present, since it may be a retry. The probe objects are deleted 32 at a time.
- **Replaced.** That PUT [missed other erasure sets](bug-minio-erasure-sets.md).
- **First attempt.** A retry or hedge that found its key with a GET skipped the second PUT, as another independent model tester showed with one lost response.
- **Evidence.** The power loss was a SIGKILL and a copy of the loop device's image. With MinIO alone, 6 of 6 runs lost the last of 20 objects, and none of 6 with the second PUT.
  With a node that was killed at the same moment under load, 4 of 5 runs lost acknowledged appends before the fix, and none of 6 after it. Both series include ext4 with `fast_commit`.
  No other file system was tested. A proxy that removes every sign of MinIO disables the fix, as it does the refusal of the distributed mode.
- **Cost.** Twice the PUTs and deleted keys, only on MinIO. In one run each of the smoke workload on four shared cores, the median acknowledgement rose from 27 to 69 ms, and the steady p99 from 215 to 454 ms.
- **Test.** `MinioWriteBarrierTest`. It replaces an expected failure that demanded the refusal of MinIO.
