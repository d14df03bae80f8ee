# `fsck` resumed on another store

Found by an independent model tester of the operator's tools.
The state file of the original was accepted for an incomplete copy, which then passed.

**Cause.** The file named only the cluster id, which a copy shares.

**Fix.** It names the URI of each bucket.

**Cost.** A check that was interrupted before an upgrade or a bucket change starts again.

**Test.** `FsckStateFileTest`.
