# `segment subscribe` repeated lines after SIGTERM

Found by an independent model tester, with a stalled reader of the pipe. The next run printed 151 of 152 lines again.

**Cause.** Each save of the position first flushed the output, and so waited for the blocked write.

**Fix.** With a position file, each line is written before the position advances, so a save needs no flush. The shutdown hook saves once more when it stops waiting.

**Cost.** One system call for each line instead of each batch, only with a position file.

**Test.** `PrefixEventPrinterTest`.
