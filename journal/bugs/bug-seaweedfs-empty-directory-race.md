# SeaweedFS deleted a confirmed log chunk

Found by an independent model tester of third-party stores, on SeaweedFS 4.18.
A log chunk disappeared after its PUT had succeeded, and the container did not open after a crash.

**Cause.** The store removes an empty directory together with children that arrive after its check. It ignores `s3.allowEmptyFolder`.

**Fix.** `format`, `node` and `bucket add` refuse a server whose `Server` header names SeaweedFS. `fsck` and `export` still read it.

**Cost.** SeaweedFS is no longer supported, in any release: no later one was tested. With `accept-unsafe-bucket`, the loss remains possible.

**Test.** `UploadIntegrityTest.seaweedFsIsReportedAsUnsafe`.
