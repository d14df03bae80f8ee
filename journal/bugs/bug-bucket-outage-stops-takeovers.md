# A bucket that is down stops the takeovers of its containers (open)

**Found by** a model's fault runs.

**Symptom.** A container cannot move while the bucket of its journal, its only log, or its latest or next epoch record is down.

**Cause.** Each of those has one copy. The wait [no longer spreads](bug-blocked-takeovers-keep-admissions.md).

**Only replication would fix it.** A contender that cannot reach the bucket sees the same responses in each of these pairs of runs, so no rule is right for both.

| In the bucket | One run | The other |
|---|---|---|
| The only log | The owner has acknowledged nothing since the contender's hint | It has acknowledged an append, whose offset the contender would assign again |
| The journal | The last known version is current | A later version has moved the log into packs, and its log chunks are deleted |
| The next epoch's record | It is absent | Another contender has created it, and serves |

The witness does not separate them. It has offsets but no content, and an owner that cannot reach it still commits. Its revocation also fences nobody in that case.
Even an exact copy of the journal would not suffice, since the tables and packs that it lists have one copy too, and every command needs the tables.

A fix therefore needs majorities for the journal and for epoch records, as the log has, and second copies of the tables. That is a new feature, with a new model of the takeover.

**Test.** `BlockedContainerTest.bucketOutageStopsNoTakeoverOfAContainerInThatBucket`, an expected failure.
