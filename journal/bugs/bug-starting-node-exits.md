# A starting node exited on temporary store faults

- **Found by** the verifier's bucket scenario.
- **Symptom:** 500s for 5 s, or 404s for 4 s, ended the process.
- **Cause:** the start used the bounded retries of a command.
- **Fix:** `StoreOutages` repeats each step. A listing tells a wrong 404 from an unformatted bucket.
- **Cost:** a node with a mistyped endpoint logs warnings instead of exiting.
- **Test:** `StoreOutagesTest`.
