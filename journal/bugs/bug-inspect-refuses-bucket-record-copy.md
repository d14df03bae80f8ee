# `inspect` refused the copy of a bucket record

Found by an independent model tester of the operator's tools.
`inspect buckets/copy/V1` exited with 2.

**Cause.** The command knew only the key of the record, and for that it printed the copy if the record was damaged.

**Fix.** It reads exactly the named object, of either kind.

**Cost.** None.

**Test.** `BucketEndToEndTest`.
