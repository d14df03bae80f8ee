# The client trusted only the last of two authorities with one subject

- **Found by** an independent model tester of the clients.
- **Symptom.** During the documented rotation, Java clients and commands could not connect to the nodes of one authority, in either order of the file.
- **Cause.** gRPC takes the subject as the alias of a trust store entry. The earlier fix of the same mistake covered only nodes and ZooKeeper.
- **Fix.** The client gives its gRPC channels a trust manager from `TrustStores`, which nodes use too. The frame transport still gets the
  original credentials, since a custom trust manager would disable it. Credentials with a custom key manager are passed on unchanged.
- **Test.** `SecurityEndToEndTest.clientTrustsEachOfTwoAuthoritiesWithOneSubject`.
