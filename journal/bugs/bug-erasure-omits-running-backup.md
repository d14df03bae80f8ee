# An erasure did not name a running backup

- **Found by** an independent model tester, on real processes.
- **Symptom:** `segment erase --repository` named no backup. One that was still copying other containers was published afterwards, and `restore --segment` returned the erased bytes from it.
- **Cause:** a backup releases each pin when that container is copied, so the erasure did not wait for the publication, and the search read only published backups.
- **Fix:** an attempt that no later backup supersedes is reported under the id that it will get. The attempt registers before it releases a pin, so none is missed.
- **Rejected:** keeping all pins until the publication, which would retain garbage and delay erasures for the whole of a long backup.
- **Test:** the last step of the erasure in `ProtectionEndToEndTest`.
