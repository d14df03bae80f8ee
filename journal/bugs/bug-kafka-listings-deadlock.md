# Simultaneous listings of topics never completed

- **Found by** an independent model tester.
- **Symptom.** None of 40 consumers with a pattern got metadata on a node with 5,000 topics.
- **Cause.** Each listing held its earlier pages in the budget `calls`, and waited for that budget to read the next.
- **Fix.** `TopicListings` shares one read among all waiting requests, and admits each response with its whole size to a budget of its own.
- **Cost.** A listing that arrives during a read waits for the next one. The node keeps the latest list.
- **Test.** `KafkaLimitsTest.simultaneousListingsAreAllAnswered`.
