# A paused owner's upload delays a takeover on MinIO (open)

- **Found by** `verify zombie` on MinIO, where calls took 31.8 s.
- **Symptom.** If an owner is paused within a log PUT, calls to its container exceed the documented 30 s.
- **Cause.** MinIO locks the key until it aborts the upload after 30 s, and a contender must read or seal that slot.
- **Tried.** [Several locks no longer add up](bug-minio-locks-add-up.md). No S3 request breaks one. The test simulates the lock.
- **Test.** `PersistentStoreFaultTest.appendAfterATakeoverDoesNotWaitForTheKeyLockOfAPausedOwner`, an expected failure.
