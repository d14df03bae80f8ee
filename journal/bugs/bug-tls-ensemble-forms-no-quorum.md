# An ensemble with TLS forms no quorum (fixed)

- **Found by** a model tester that ran the manual's commands. No test had started two servers with TLS.
- **Symptom.** Each server of `epochstore zookeeper --ensemble ... --tls-identity` printed that it was ready, and logged `certificate_unknown` for ever.
- **Cause.** ZooKeeper 3.9.6 defaults to `fips-mode`, in which `SSLContextAndOptions` sets the endpoint identification algorithm `HTTPS` on the quorum's server sockets. Temurin 25.0.3 refuses that algorithm on the server side.
- **Options.** `ssl.quorum.clientHostnameVerification=false` also ends the errors, but admits any certificate of the authority to the quorum port, an application's too. With `fips-mode=false`, `ZKTrustManager` verifies the peer's
  address or its reverse DNS name, as the docs describe. We chose that.
- **Test.** `ZooKeeperTlsTest.ensembleFormsAQuorum`, which failed before.
