# MinIO's key locks added up in a takeover

- **Found by** `verify zombie` on MinIO on a busy machine: one call took 62 s.
- **Symptom.** One of nine runs on shared cores repeated it, and only that one had two stalled PUTs of one log slot.
- **Cause.** MinIO locks a key during an upload, and aborts an idle upload after 30 s. A second incomplete upload of the key waits for the lock,
  and can then hold it for another 30 s; with two raw connections, a GET waited 60 s. Locks of different keys expire together. An owner hedged
  a log PUT without a probe if any other PUT had been answered meanwhile, and a probe after 75 ms could overtake the first upload.
- **Fix.** On MinIO, every copy or retry of a PUT first reads the key, which waits for the lock, and a copy starts after 2 s at the earliest.
- **Cost.** On MinIO, a PUT on a stalled connection is repeated after 2 s instead of 75 ms. One lock still delays a takeover by 30 s, since no
  S3 request breaks it.
- **Test.** `RequestHedgingTest.lockedKeyGetsOneUploadWhileOtherCreatesSucceed`.
