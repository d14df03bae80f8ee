# A prefix position of another cluster failed the client's writers

Found by an independent model tester. After the subscription had ended, appends to unrelated segments failed with a false `COMMIT_LOST`.

**Cause.** The client took the refusal of the position's receipt for a refusal of its own receipts. A position had no cluster id.

**Fix.** A position stores its cluster's id, and another cluster refuses it with `INVALID_ARGUMENT`. After `COMMIT_LOST` on a prefix call, the client has its own receipts verified separately, which covers positions that have no id.

**Test.** `PrefixSubscriptionTest.positionOfAnotherClusterFailsNoWriter`.
