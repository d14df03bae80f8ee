# A complete copy was refused after staggered SIGTERMs

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** nodes reported that the cluster had not stopped gracefully.
- **Cause:** a node recorded only epochs that it had sealed, and none that a grant or a close had ended.
- **Fix:** it records the final position of its latest epoch, however that ended.
- **Cost:** none.
- **Test:** `StoreIdentityTest.completeCopyServesAfterAStopThatCouldNotSealItsEpochs`.
