# A Java producer stayed at its paused leader (narrowed)

- **Found by** a model's review of the client's source.
- **Symptom.** The records of a producer with one leader expired after 120 s, although the partition had moved within seconds.
- **Cause.** The client asks for metadata on an existing connection. If a refresh is due when that times out, the refresh backs off for longer than the reconnection does. The paused node's kernel accepts the next connection,
  and the client opens no other while one is being set up. Neither a paused node nor one without a connection can send it anything.
- **Fix.** The leader acts before the pause. If it leads all of a Java producer's partitions, it answers `Metadata` without brokers and throttles the connection, so the client asks another node. Each refresh keeps that connection in use.
- **Runs.** Three nodes, 8 producers that send one record and 8 that send 20 a second, and one run of each row. The latter always left after their timeout of 30 s, since they had five requests in flight.

  | Build | `metadata.max.age.ms` | Producers of one record |
  |---|---|---|
  | Before | The default, so no refresh is due | All succeeded after 30 s |
  | Before | 20,000 | 7 expired |
  | After | 20,000, with one refresh before the pause | All succeeded after 32 to 35 s |

- **Cost.** Such a producer sends nothing for 200 ms at some of its refreshes, which are 5 minutes apart by default.
- **Open.** A pause at the first refresh. Redirecting `InitProducerId` too would delay the start of every Java producer, since that request names no topic.
- **Test.** `KafkaFailoverTest.producerOfOnePartitionLeavesAPausedLeaderWhileARefreshIsDue`.
  `producersLeaveALeaderThatIsPausedAtTheirFirstRefresh` is an expected failure for the open case, beside a producer with the suggested backoff that succeeds.
  Only a producer without a second connection is affected, which was 7 of 25 on three nodes. If its record is in flight beside the refresh, the jitter of two backoffs decides:
  6 of those 7 stayed, and 1 of 10 in another run. The test therefore allows one request in flight, with which 4 or 5 of 5 stayed in each of five runs.
