# An erasure by prefix destroys Kafka's catalog

- **Found by** an independent model tester, on real processes.
- **Symptom.** `segment erase --prefix kafka-` erased the topic catalog and all group offsets, also those of a held topic.
- **Cause.** Holds and bulk commands omitted `kafka-internal/`. `SegmentSelector` was a plain `startsWith`.
- **Fix.** `SegmentSelector.selects` has the rule, and erasure, undo, the count of `hold set` and the bulk commands all use it. `core` keeps its own copy, since it shares no module with the client.
- **Test.** `SelectionEndToEndTest.shorterPrefixOmitsInternalSegments`. `clientSelectsAsAContainerDoes` compares the two copies.
- **Cost.** `segment recoverable` lists internal segments only with `--prefix kafka-internal/`.
