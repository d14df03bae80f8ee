# An upgraded node exited on the URI of `format`

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a node on a store of format 3 with added buckets exited with `has no region`.
- **Cause:** it resolved the stored URI, whose endpoint had come from the environment of `format`.
- **Fix:** a URI that cannot be resolved gives no location, as for a [renamed store](bug-renamed-snapshot-claims-buckets.md).
- **Cost:** none.
- **Test:** `BucketOwnershipTest.storeOfFormat3OpensAlthoughTheUriOfFormatCannotBeResolved`.
