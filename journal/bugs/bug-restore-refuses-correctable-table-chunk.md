# One flipped bit in a table chunk failed a backup or restore, although its parity corrects it

- **Found by** an independent model tester of the fixes for hangs.
- **Symptom:** `restore --store` exited with 7 and "its rows are intact". The same damage in the store failed every backup.
- **Cause:** the copier verified every byte, and did not use the parity.
- **Fix:** after that failure, it copies the corrected chunk if that passes the same verification. `backup verify` and the rechecks still report and replace the damaged object.
- **Test:** `BackupTest.copyOfATableChunkLacksTheDamageThatItsParityCorrects`.
