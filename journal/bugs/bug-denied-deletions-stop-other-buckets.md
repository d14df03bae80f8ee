# Denied deletions in one bucket stopped the collection of the others

- **Found by** an independent model tester of the core.
- **Symptom.** One of three log buckets answered 403 to every deletion. After 4,000 log chunks, the healthy buckets grew by 50 objects a second too.
- **Cause.** A batch took the journal's oldest marks, which were then all in that bucket. Only the marks in the tables had a cursor that passes failures.
- **Fix.** The buckets share the journal's part of a batch equally. Which chunks may be deleted is unchanged.
- **Rejected.** A cursor for the journal would cross ever more refused marks, with a backoff for each batch, before it reached a new one.
- **Cost.** None.
- **Test.** `DeletionBatchTest`.
