# A paused owner's upload delays a takeover on MinIO (open)

- **Found by** `verify zombie` on MinIO, where calls took 31.8 s.
- **Symptom.** If an owner is paused within a log PUT, calls to its container exceed the documented 30 s, unless MinIO's idle timeout is lowered.
- **Cause.** MinIO locks the key of a conditional PUT before it reads the body, and aborts an idle upload after 30 s. A contender must read or seal that slot.
- **Tried.** [Several locks no longer add up](bug-minio-locks-add-up.md). These are single runs on MinIO 2025-01-20, with a raw connection that stopped within its body.

  | Stalled request | GET, HEAD or conditional PUT of its key | LIST |
  |---|---|---|
  | Conditional PUT | 29.4 to 29.7 s | 0.01 s |
  | The same, with `--idle-timeout 5s` | 4.4 to 4.8 s | 0.01 s |
  | Unconditional PUT, `UploadPart`, or conditional `CompleteMultipartUpload` | 0.02 s | 0.01 s |

  - **MinIO's idle timeout** is the documented remedy. With 5 s, the longest call of `verify zombie` took 6.6 s, and 31.8 s without it. A node cannot set it.
  - **A multipart upload for each slot** holds no lock, and respects `If-None-Match`. Its median was 23.1 ms against 7.5 for 20 kB, and 29.9 against 14.7 for 1 MB.
    Every commit would pay that, and the parts of a crashed owner would hold segment bytes that no erasure or audit lists. It was not adopted.
  - **A listing** shows that the slot is free, but the contender still cannot seal it, and the upload can complete later. Ending the log without a seal would weaken the fencing.
- **Test.** `PersistentStoreFaultTest.appendAfterATakeoverDoesNotWaitForTheKeyLockOfAPausedOwner`, an expected failure, which simulates the lock.
