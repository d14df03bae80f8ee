# Failing GETs of one container held the node's compaction memory

- **Found by** an independent model tester of fencing, for the GETs of one earlier epoch. [The fix of that case](bug-prefix-outage-taken-for-damage.md) left this one.
- **Symptom.** While all GETs of one container fail, a healthy container on its node compacts nothing in 600 simulated seconds. It resumes when they succeed.
  The test uses a small budget; this case was not run on a real node. By the code, a growing backlog would then also slow the node's appends.
- **Cause.** `OwnerObjectStore.readChunk` takes the failing probe of the container's prefix for an outage, and retries it without a limit. Each waiting batch kept its `BatchCharge`.
- **Fix.** A batch whose reads take over 5 s starts a probe of its container's prefix in each bucket of its inputs. After ten failed attempts, `InputReachability` treats
  those inputs like ones in an unreachable bucket until the probe succeeds: their batches end and release their memory, and no new one is planned.
  A batch now also checks this before its first read, and while it rereads an input.
- **Rejected.** A timeout for a batch: a busy node delays the requests of compaction, so none might ever finish. Failing only the batch: the next one would take the memory again.
- **Cost.** One GET for each bucket every 5 s while a batch is slow. The memory is released only after about 10 s.
- **Log buckets.** The reads of damaged extents in them were at first not probed, and such a batch had not ended after 600 simulated seconds. All log buckets are now probed, and an input fails
  unless its own bucket or two others answer (`LogCopyDamageTest.compactionOfADamagedExtentEndsWhileTheContainersGetsFailInTheLogBuckets`).
- **Not covered.** A batch whose uploads fail in a reachable bucket still keeps its charge. That was not reproduced.
- **Test.** `PersistentStoreFaultTest.failingGetsOfOneContainerStopNoCompactionOfAnother`.
