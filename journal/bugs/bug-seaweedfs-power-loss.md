# A power loss of SeaweedFS lost acknowledged appends

Found by an independent model tester of third-party stores, on SeaweedFS 4.18.
After a power loss of the store's host, packs and journal records were missing.

**Cause.** By the tester's reading of its source, the S3 gateway never requests fsync, whatever its path rules say. No request can change that.

**Fix.** `format`, `node` and `bucket add` refuse a server whose `Server` header names SeaweedFS. `fsck` and `export` still read it.

**Cost.** SeaweedFS is no longer supported, in any release: no later one was tested. With `accept-unsafe-bucket`, the loss remains possible.

**Test.** `UploadIntegrityTest.seaweedFsIsReportedAsUnsafe`.
