# A store accepted a corrupted upload

Found by an independent model tester of third-party stores, on SeaweedFS 4.18.
One bit of a pack changed in transit, the PUT succeeded, and its acknowledged bytes were lost.

**Cause.** A PUT had only a CRC32C header, which that store ignores. No check sent a wrong checksum.

**Fix.** `ChecksumProbe` sends a body that differs from its checksum, and requires status 400 and an absent key. An outage decides nothing. PUTs to SeaweedFS also have `Content-MD5`.

**Cost.** One PUT and one GET for each bucket at start-up, and an MD5 of each upload to SeaweedFS.

**Test.** `UploadIntegrityTest`.
