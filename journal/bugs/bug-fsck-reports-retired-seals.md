# `fsck` reported the seals of a retired bucket

Found by an independent model tester of the operator's tools.
A log bucket was replaced and emptied during a check, which exited with 7.

**Cause.** The check used the bucket record of its start.

**Fix.** It reads the latest record before it reports a failure.

**Cost.** A few GETs for each reread.

**Test.** `FsckBesideRetirementTest`.
