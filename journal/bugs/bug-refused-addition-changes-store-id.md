# A refused `bucket add` changed the store id

- **Found by** an independent model tester of the owner records.
- **Symptom:** a moved store of format 3 did not start after a refused `bucket add`.
- **Cause:** the command recorded a new store id before it checked the added buckets.
- **Fix:** it checks them first.
- **Cost:** none.
- **Test:** `BucketOwnershipTest.refusedAdditionWritesNoOwnerRecord`.
