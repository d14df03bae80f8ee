# A disk read error of MinIO lets a fenced owner acknowledge (open)

- **Found by** an independent model tester of recorded histories, on MinIO 2025-01-20 on one server.
- **Symptom.** One `EIO` while MinIO reads the metadata of a seal makes it accept a PUT with `If-None-Match: *`, and replace the seal. A paused
  owner then acknowledges appends that its successor lacks. `fsck` reports the seal afterwards. 3 of 3 runs.
- **Cause.** MinIO treats that failed read as an absent key. `EMFILE`, `ENOMEM`, `ESTALE` and `EACCES` fail the PUT.
- **Tried.** The response equals that for a free key, and a later GET returns the owner's own bytes, so no request tells them apart. No start-up probe can
  cause the error. No later MinIO release was tested. A check for a later epoch before each acknowledgement would close it, at one more round
  trip for each commit, and is unbuilt.
- **Test.** `UploadIntegrityTest.singleServerMinioIsReportedAsUnsafe`, an expected failure.
