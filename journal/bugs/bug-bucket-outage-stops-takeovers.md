# A bucket that is down stops the takeovers of its containers (open)

**Found by** a model's fault runs.

**Symptom.** A container cannot move while the bucket of its journal, its only log, or its latest or next epoch record is down.

**Cause.** Each of those has one copy. Without it a contender can neither learn the state nor fence the owner, so serving could lose acknowledged appends.
A fix needs replicated journals, tables and epoch records, and was not attempted. The wait [no longer spreads](bug-blocked-takeovers-keep-admissions.md).

**Test.** `BlockedContainerTest.bucketOutageStopsNoTakeoverOfAContainerInThatBucket`, an expected failure.
