# A move could fail a delayed create

- **Found by** an independent model tester of the clients, with bulk creates and a [trial move](bug-append-pause-excludes-node.md) on busy cores.
- **Symptom.** `createSegment` failed with `OutcomeUnknownException`, although no node had failed and the create had not applied.
- **Cause.** The client cancelled its attempt when the route changed, so it never received the old owner's `NOT_OWNER`. If a checkpoint had passed the
  create's version meanwhile, the new owner could not exclude a deletion of the name, and answered `VERSION_MISMATCH`.
- **Fix.** A handoff or an epoch renewal transfers `NameVersions`, so it outdates no version. That alone does not suffice during bulk deletions, which outdate the
  versions of all names with the same hash. So the client also keeps the earlier attempt of a call that applies at most once, and uses its reply.
- **Limit.** The client does not wait for that reply, since the old owner may be dead. If it is missing when the new owner refuses the version, after a takeover or
  such a deletion, the outcome is unknown, as documented for a lost reply.
- **Cost.** About 5 kB more in a handoff's response, in a field that older nodes ignore. Nothing is stored.
- **Tests.** `FailoverScenarioTest.createOfDelayedClientSurvivesCheckpointAndMove`, `RetrySafetyTest.createFollowsVersionOfNewOwnerOnlyIfPreviousOwnerRefusedIt`,
  and `DelayedRequestTest.handoffsOutdateOnlyTheVersionsOfDeletedNames`. Its `grantOfAnotherInstanceDoesNotHideADeletion` checks that a stale grant is ignored.
