# Minor false statements in the documents

- **Found by** independent model testers of the clients and of the operator's tools. Each case failed visibly.
- **Fixed in the system.** `--since` refused ISO 8601 times without seconds or with a decimal comma. `CommandEndToEndTest` reads with both.
  The first fix refused `24:00:00` and leap seconds instead, as another independent model tester found. They are accepted again.
- **Only the documents changed,** since each is a missing feature or an unstated limit, and none has a test. Oversized headers get the HTTP status 431. Reflection is `v1` only.
  P-521 and Ed25519 keys do not work. The HTTP port counts no refusals. A denial by the store exits with 1.
- **Unchanged.** The command line refuses names with U+FFFD, which it cannot tell from an undecodable argument.
