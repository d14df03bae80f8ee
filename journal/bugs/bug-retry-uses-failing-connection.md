# A failed GET was repeated on the same connection

- **Found by** an independent model tester, with a store name that has eight addresses.
- **Symptom.** One address answered 500 and left DNS. `export` failed, and an idle node took the bucket for unreachable.
- **Cause.** The pool is most recently used first, and closed a connection only after a refused upload. Every retry of a GET got the same one.
- **Fix.** Any 5xx response closes its connection, so the retry takes another one or resolves the name again.
- **Cost.** A throttled GET costs a new connection, as a throttled PUT already did. Exempting 503 was rejected, because a failing front end also answers with it.
- **Test.** `DnsRotationTest.requestAfterAServerErrorResolvesTheHostAgain`.
