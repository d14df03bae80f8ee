# After a promotion, no command deleted the chunks outside the cluster's buckets

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a promotion that copied left the whole history stored twice, including the bytes of erased segments.
- **Cause:** the audit lists only the promoted generation, and every prune was refused.
- **Fix:** once no container has pin 1, `backup prune --sweep --force` drops all backups and deletes the chunks of every directory that is no bucket of a cluster. The command derives the store from the promotion: a `--store` that named the original would show no pin.
- **Test:** `BackupTest.chunksOutsideAPromotedClusterAreDeletedAfterTheReleaseOfItsPin`.
