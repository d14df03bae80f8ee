# The budget before authentication held 437 connections

- **Found by** an independent model tester.
- **Symptom.** Of 800 clients between `ApiVersions` and SASL, 363 were closed; the documented number is 1,000.
- **Cause.** This share of the heap was charged 64 KiB for a connection, most of which is direct memory, and 8 KiB more by Kafka.
- **Fix.** A connection is charged 28 KiB, and 2 KiB by Kafka. The finder had measured about 8 KiB of heap for a plaintext gRPC connection.
- **Cost.** Connections without credentials can hold about twice as much memory outside the heap.
- **Test.** `KafkaLimitsTest.budgetBeforeAuthenticationHolds1000Connections`.
