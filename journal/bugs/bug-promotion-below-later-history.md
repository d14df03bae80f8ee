# A promotion was final, but its container did not open

- **Found by** an independent model tester.
- **Symptom:** the container was `DAMAGED` after the promotion of a backup from before a repair. After a repair of lost rows in one container, a promotion was refused.
- **Cause:** the first epoch exceeded only that of the backup, so an owner took the chunks of later backups for a lost claim. A cluster can have only one directory for each bucket.
- **Fix:** an attempt records a new history before it registers, and a promotion starts above all recorded ones. It copies the containers of earlier generations to the latest.
- **Cost:** one listing for each container. A promotion across generations takes as long as a restore.
- **Test:** `RepairedBackupTest.backupBeforeARepairStaysAndIsPromotedBesideTheChunksOfThatRepair`, `replicaIsPromotedAfterARepairOfLostRowsInOneContainer`.
