# kafka-python could not describe topics, groups or the cluster

- **Found by** an independent model tester.
- **Symptom.** Four calls raised "31 is not a valid ACLOperation".
- **Cause.** The handlers ignored the request for authorized operations, and returned the value for "not requested".
- **Fix.** `AuthorizedOperations` derives them from the caller's grants.
- **Cost.** None.
- **Test.** `KafkaAnswersTest.descriptionsStateTheAuthorizedOperations`.
