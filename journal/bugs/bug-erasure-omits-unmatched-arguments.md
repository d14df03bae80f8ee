# An erasure reports success for names that select nothing

- **Found by** an independent model tester, on real processes.
- **Symptom.** Names with a byte-order mark, a trailing space or another letter case left their segments readable. The command exited with 0 and named none of them.
- **Cause.** The command printed the plan, and never compared it with the arguments.
- **Fix.** It names each such argument before the confirmation, and exits with 3 if a segment with a similar name remains. Failing for every such argument was rejected: the repetition of an interrupted erasure selects nothing either, and must succeed.
- **Test.** `SelectionEndToEndTest.erasureFailsForAnArgumentThatMissesASegment` and `repeatedErasureSucceedsAndNamesItsArgument`.
- **Cost.** One listing of all segments, if an argument selects nothing. Any other misspelling is named, but exits with 0.
