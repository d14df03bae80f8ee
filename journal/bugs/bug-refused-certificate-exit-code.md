# A refused certificate exited with the code for an unavailable cluster

- **Found by** an independent model tester.
- **Symptom.** A command whose certificate the nodes refuse waited for its timeout, and exited with 5 instead of 8.
- **Cause.** The TLS handshake fails, which the client retried like any failed connection.
- **Fix.** `connect` treats a node's TLS alert about the client's certificate as `ACCESS_DENIED`, and fails once every bootstrap node has failed.
  A connected client still retries, so a rotation of authorities fails no writer.
- **Cost.** The alert is recognized by the messages of the JDK and BoringSSL. With another TLS provider, `connect` still times out.
- **Test.** `SecurityEndToEndTest.commandWithARefusedCertificateExitsWithAccessDenied`.
