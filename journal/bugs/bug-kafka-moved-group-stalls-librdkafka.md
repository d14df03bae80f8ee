# A group's move stalled librdkafka consumers, and crashed its admin client

- **Found by** a model's reading of librdkafka, and by the benchmark's Python client.
- **Symptom.** The group's container moved between a consumer's assignment and its `OffsetFetch`. Consumers of both group protocols and with an own assignment had no record after 38 s, and a process that called `list_consumer_group_offsets` ended with SIGSEGV.
- **Cause.** librdkafka 2.14 does not repeat that request after `NOT_COORDINATOR`, and its admin client then uses a group that it does not have. It repeats it after `COORDINATOR_LOAD_IN_PROGRESS`, but at the same node.
- **Fix.** The node closes the connection, after which librdkafka looks the coordinator up and repeats the request. It knows the library from `ApiVersions`, so other clients still get the error.
  All three consumers then had their records after 0.6 s, and the admin client got an error. One run of each build.
- **Limit.** That admin client keeps its cached coordinator, whatever the answer.
- **Test.** `KafkaFailoverTest.otherNodeThanTheCoordinatorDisconnectsLibrdkafkaAtItsOffsetFetch`.
