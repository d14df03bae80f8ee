# A full store cannot be freed (open)

- **Found by** an independent model tester of the core.
- **Symptom.** Once the store refuses every PUT for lack of space, retention, truncation and deletion free nothing.
- **Cause.** A chunk is deleted only after its removal is durable, which takes a PUT.
- **Tried.** No fix yet. Deleting first would break the guarantee that referenced chunks stay. A reserve object that a node deletes in that case is unbuilt.
- **Test.** `PersistentStoreFaultTest.deletionFreesAStoreThatRefusesEveryPut`, an expected failure.
