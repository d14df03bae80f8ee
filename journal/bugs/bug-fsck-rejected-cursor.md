# `fsck` could not resume with a rejected continuation token

Found by an independent model tester of third-party stores.
Every resumption exited with 1.

**Cause.** The saved token was the only way to continue a listing.

**Fix.** The container's check starts again if the store rejects its token. Restarting only the listing would count its first pages twice.

**Cost.** One LIST for each resumed listing.

**Test.** `FsckResumptionTest`.
