# `restore --segment` presented an unfinished copy as a complete segment

- **Found by** an independent model tester.
- **How it showed.** A backup taken during a recovery restored to a writable segment with 5 of 80 MB, without a warning.
- **Cause.** The restore refused a suspension, but not an open import.
- **Fix.** It refuses both, unless `--reopen` is given.
- **Test.** `ProtectionEndToEndTest`.
- **Cost.** None.
