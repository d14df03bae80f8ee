# A follower pruned the last intact copy, and reported a normal lag

- **Found by** an independent model tester.
- **Symptom:** after one corrupt byte in a new segment chunk, three backups replaced the one that had those bytes in a pack.
- **Cause:** prunes selected by count and age alone, and the lag ignored damage.
- **Fix:** `PruneGuard` keeps the last backup before new damage, before a repair that lost bytes which it has, and before a history that does not continue it. Only a backup without damage lowers the lag. See [the decision](../decisions/backup-protection.md).
- **Cost:** such a backup takes space until an operator prunes it.
- **Test:** `BackupTest.followerKeepsTheLastBackupBeforeDamageAndReportsItsAge`, `RepairedBackupTest.backupBeforeARepairStaysAndIsPromotedBesideTheChunksOfThatRepair`.
