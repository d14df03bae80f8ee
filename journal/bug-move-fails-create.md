# A move can fail a delayed create (open)

- **Found by** an independent model tester of the clients, with bulk creates and a [trial move](bug-append-pause-excludes-node.md) on busy cores.
- **Symptom.** `createSegment` fails with `OutcomeUnknownException`, although no node has failed and the create has not applied.
- **Cause.** The client cancels its attempt when the route changes, so it never receives the old owner's `NOT_OWNER`. If a checkpoint has passed the
  create's version meanwhile, the new owner cannot exclude a deletion of the name, and answers `VERSION_MISMATCH`.
- **Tried.** No fix. Without a delay and a checkpoint, none of over 6,000 simulated creates during moves failed. The client could await the old
  owner's reply before it gives up, or a handoff could transfer `NameVersions`.
- **Test.** `FailoverScenarioTest.createOfDelayedClientSurvivesCheckpointAndMove`, an expected failure.
