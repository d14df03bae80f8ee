# Prefix consumers that started together got errors for another prefix's segment

- **Found by** an independent model tester, as a regression of [the record of subscribed prefixes](bug-prefix-consumer-misses-collected-segment.md).
- **Symptom:** of 4,000 consumers with distinct prefixes, over half later got `SEGMENT_NOT_FOUND` for a collected segment outside their prefixes.
- **Cause:** a container dropped a prefix while 1,024 awaited their publication, and only a new session tried again.
- **Fix:** further prefixes wait with their subscriptions, which already hold their memory.
- **Test:** `PrefixTest.consumersThatStartTogetherGetNoErrorForASegmentOfAnotherPrefix`.
