# Distributed MinIO passed the store check behind a proxy

- **Found by** the developers, by reasoning.
- **Symptom:** nodes served from distributed MinIO, which can lose acknowledged appends, if a proxy blocked `/minio/`.
- **Cause:** every response to `GET /minio/grid/v1` other than an empty 403 counted as proof of a single server.
- **Fix:** only an S3 error document with MinIO's headers is that proof. Any other response refuses the store, and names the route to forward.
  If a proxy removes `Server` and `X-Amz-Id-2`, the `HostId` in the error document for an absent key identifies MinIO.
- **Cost:** a single server behind such a proxy is refused too.
- **Test:** `MinioDetectorTest.reportsMinioBehindAProxyThatHidesItsMode` and `recognizesMinioBehindAProxyThatRemovesItsHeaders`.
- **A proxy that also replaces the error documents** keeps the status codes. MinIO answers 400 to a GET of a name above 255 bytes, and of a padded dot, where S3 answers 404. Both together now identify it, so it is refused, and gets its
  [write barrier](bug-minio-power-loss.md) if a format bucket is accepted. That costs one GET in each check (`recognizesMinioBehindAProxyThatKeepsOnlyItsStatusCodes`). No such sign of SeaweedFS was searched for.
