# A refused certificate exits with the code for an unavailable cluster (open)

- **Found by** an independent model tester.
- **Symptom.** A command whose certificate the nodes refuse waits for its timeout, and exits with 5 instead of 8.
- **Cause.** The TLS handshake fails, which the client retries like any failed connection.
- **Tried.** No fix yet.
- **Test.** `SecurityEndToEndTest.commandWithARefusedCertificateExitsWithAccessDenied`, an expected failure.
