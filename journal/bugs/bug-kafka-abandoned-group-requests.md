# Abandoned group requests stayed on the heap uncharged

- **Found by** an independent model tester.
- **Symptom.** While the store was paused, 28 `LeaveGroup` requests of 15 MB, each followed by a disconnection, ended a node.
- **Cause.** A disconnection or a timeout released the charge, while the operation still waited for the load or a commit.
- **Fix.** The charge lasts until the operation ends. The waits for a load or a commit fail after 20 s inside the registry, which frees their objects. Linearizable queries of a group share one confirmation.
- **Cost.** A query that arrives during a confirmation waits for the next one.
- **Test.** `KafkaLimitsTest.abandonedGroupRequestsStayCharged`, `GroupMemoryTest.waitsForAStalledContainerEndAndShareOneQuery`.
