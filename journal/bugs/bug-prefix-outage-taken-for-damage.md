# An outage of a container's prefix was taken for an unreadable chunk

- **Found by** the container simulation (`ContainerRecoversFromFaults`), whose outages spare the keys that belong to no container.
- **Symptom:** an outage of 8 s or more failed requests with "its GETs fail while its bucket answers others", and the status named an intact chunk.
- **Cause:** [the test for an outage](bug-unreadable-object-taken-for-outage.md) read the cluster record. A store that partitions by prefix can answer that during the outage.
- **Fix:** the owner reads a key of an unused epoch of its container instead.
- **Failed attempt:** it first read the fence of the chunk's own epoch. An independent model tester failed all GETs of one earlier epoch: that read then never
  ended, its compaction kept the node's budget, and no status named the chunks.
- **Cost:** while all GETs of a container failed in one bucket, its compaction kept its memory, until [a later fix](bug-failing-gets-hold-compaction-memory.md).
- **Test:** `PersistentStoreFaultTest.readOutlastsAnOutageOfItsContainersPrefix` and `compactionEndsWhileAllGetsOfAnEarlierEpochFail`.
