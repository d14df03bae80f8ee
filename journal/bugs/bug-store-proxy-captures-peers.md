# The store's proxy captured the connections between nodes

- **Found by** an independent model tester that adapted other systems' failures.
- **Symptom.** With `https.proxyHost`, a second node did not join.
- **Cause.** The channels between nodes kept gRPC's default proxy detector.
- **Fix.** They use no proxy.
- **Test.** `PeerProxyTest`.
