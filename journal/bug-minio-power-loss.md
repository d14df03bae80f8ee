# A power loss of single-server MinIO loses acknowledged appends (open)

- **Found by** an independent model tester of recorded histories, on MinIO 2025-01-20 and ext4 with default options.
- **Symptom.** The last confirmed object is absent after the restart. If it is a pack, its owner publishes it and deletes the log, which was the
  intact copy. 5 of 5 runs lost bytes.
- **Cause.** MinIO confirms a PUT before its directory entry is durable.
- **Tried.** With the mount option `dirsync`, 4 of 4 runs lost nothing, and the documents now require it. No request asks for that, and no
  response reveals it, so a node cannot check it. Refusing MinIO would leave no tested store other than the emulator, and also stop the
  deployments that are safe.
- **Test.** `UploadIntegrityTest.singleServerMinioIsReportedAsUnsafe`, an expected failure.
