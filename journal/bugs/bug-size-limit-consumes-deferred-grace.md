# A shortened age limit got no grace period after a wrong clock

- **Found by** an independent model tester.
- **How it showed.** The bytes were unrecoverable seconds after their truncation.
- **Cause.** While the clocks disagreed, a truncation by size used up the deferred period.
- **Fix.** Such a truncation defers the period again.
- **Test.** `UndoTest.truncationBySizeUnderAWrongClockLeavesAShortenedAgeLimitItsGracePeriod`.
- **Cost.** Those truncations stay recoverable too.
