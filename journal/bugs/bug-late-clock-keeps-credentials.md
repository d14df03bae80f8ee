# A node with a late clock kept expired store credentials

- **Found by** the model developers, in the [review of dependencies](../experiments/dependency-review.md).
- **Symptom.** A node whose clock was two hours behind did not ask its `credential_process` again, although the credentials were about to expire.
- **Cause.** The SDK's providers time their refreshes by the local wall clock, and have no method that forces one.
- **Fix.** `RenewingCredentials` compares the expiration time with the store's clock, by which requests are already signed. A minute before it, a new provider
  replaces the old one, but only if it yields credentials.
- **Rejected.** A renewal after `ExpiredToken` would fail some requests in each period, and stores differ in that error.
- **Cost.** One request waits for each renewal. A source of credentials that last under a minute is asked every 10 s.
- **Test.** `RenewingCredentialsTest`. A real node was checked with `faketime` and a `credential_process`, but not with a cloud role.
