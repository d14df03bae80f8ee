# Distributed MinIO passed the store check behind a proxy

- **Found by** the developers, by reasoning.
- **Symptom:** nodes served from distributed MinIO, which can lose acknowledged appends, if a proxy blocked `/minio/`.
- **Cause:** every response to `GET /minio/grid/v1` other than an empty 403 counted as proof of a single server.
- **Fix:** only an S3 error document with MinIO's headers is that proof. Any other response refuses the store, and names the route to forward.
  If a proxy removes `Server` and `X-Amz-Id-2`, the `HostId` in the error document for an absent key identifies MinIO.
- **Cost:** a single server behind such a proxy is refused too.
- **Test:** `MinioDetectorTest.reportsMinioBehindAProxyThatHidesItsMode` and `recognizesMinioBehindAProxyThatRemovesItsHeaders`.
