# A brief prefix session got a false `SEGMENT_NOT_FOUND` later

- **Found by** an independent model tester, on real processes.
- **Symptom.** 4,000 consumers started together, and disconnected at once. On resuming, 2,976 were told of a collected segment of another prefix.
- **Cause.** Only 1,024 watches are published at a time. The others waited with their subscriptions, and were dropped with them.
- **Fix.** The registry keeps the prefix of an ended subscription until it is published. None of the 4,000 now gets an error.
- **Cost.** At most about 2 MB for a container, in no budget. Beyond that, which is over 15,000 short prefixes, and if the owner ends first, a watch is still dropped until the next session.
- **Test.** `PrefixTest.prefixesOfManyBriefSessionsAreWatched`.
