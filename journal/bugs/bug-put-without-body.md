# An interrupted PUT left an empty object

Found by an independent model tester of third-party stores, on SeaweedFS 4.18.
A connection closed between the head and the body of a PUT, and the empty journal record stopped its container.

**Cause.** Without `Content-Type`, that store reads the body to detect the type, and ignores the failure of that read.

**Fix.** Every PUT has `Content-Type`.

**Cost.** One more signed header.

**Test.** `UploadIntegrityTest.putHasContentTypeAndMd5OnlyForSeaweedFs`.
