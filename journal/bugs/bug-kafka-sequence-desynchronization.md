# kcat stopped with "sequence desynchronization"

- **Found by** the fault test, once. [The fix](../decisions/kafka-groups.md#a-fatal-error-of-kcat-after-a-pause) was made for an inferred cause, which is now confirmed.
- **Trigger.** The store holds all requests while a partition's writer opens. The producer's first batch times out in the queue, the store resumes, and its second batch is then out of sequence.
- **Runs.** In a build without the rule, kcat 1.7.1 with librdkafka 2.0.2 had that fatal error in 5 of 5 trials, and stored nothing. With the rule, it stored both records in order in 5 of 5. librdkafka 2.14.1 recovers in both builds.
- **Test.** `ProducerRetriesTest`.
