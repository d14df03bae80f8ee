# Each idle group retained its own list of all topics

- **Found by** an independent model tester.
- **Symptom.** With 5,000 topics, a node ran out of heap after 453 short jobs.
- **Cause.** A group kept the last image that it had seen, uncharged.
- **Fix.** The registry passes each new image to all loaded groups, so they share one.
- **Cost.** A change of a topic visits each loaded group of the protocol `consumer`.
- **Test.** `GroupMemoryTest.groupWithoutRequestsDropsItsOutdatedImage`.
