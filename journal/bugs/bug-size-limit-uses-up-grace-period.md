# A truncation by size used up the grace period of a shortened age limit

Found by an independent model tester. While one bucket's clock was behind, a segment at its size limit got a shorter age limit. The bytes that it removed later were not recoverable.

**Cause.** The grace period starts at the first truncation after the change. Disagreeing clocks pause only age retention, so a truncation by size started the period, and it ran out before the first truncation by age.

**Fix.** Without a safe time, retention does not truncate a segment that has an age limit and awaits that grace period. Logging the deferral again with each such truncation would keep the size limit in force, but needs a further input of the command.

**Cost.** Such a segment exceeds its size limit until the clocks agree.

**Test.** `UndoTest.truncationBySizeWhileTheClocksDisagreeDoesNotUseUpTheGracePeriodOfAShortenedAge`.
