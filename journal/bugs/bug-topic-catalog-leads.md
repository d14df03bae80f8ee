# Four smaller faults of Kafka's catalog

- **Found by** model reviewers, from the code.
- **Symptom.** A deletion with a suspended partition failed after it had removed others. A deleted catalog read as empty. A hold on the prefix of a topic name above 220 characters selected nothing. A deleted topic could not return once its name had been used again.
- **Cause.** The check before a deletion ignored suspension; absence meant a new cluster; segment names cut the topic's name; a creation overwrote the deleted entry.
- **Fix.** The check includes suspension. A recoverable catalog fails lookups, and none is created beside written partitions. A hold also matches the uncut name. Replaced entries move to a second namespace. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** The catalog keeps one entry for each deleted topic. The first creation in a cluster lists all containers once.
- **Test.** `TopicCatalogTest`: `suspendedPartitionRefusesTheDeletionBeforeAnyChange`, `lostCatalogIsNotReplacedByAnEmptyOne`, `holdOnALongTopicNameSelectsItsPartitions`, `copyOfAReplacedTopicAcceptsNoRecordUntilItsTopicReturns`.
