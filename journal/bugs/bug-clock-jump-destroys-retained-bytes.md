# A jump of both clocks of one node destroyed retained bytes

Found by an independent model tester, with a preloaded library that moved one node's wall clock and monotonic clock forward by two days. Retention truncated minute-old bytes with a limit of one day, and grace periods of 24 hours ended.

**Cause.** The three clocks of expiry were one. A bucket's time is its last `Date` header plus the node's monotonic clock, so until the next response all agreed on the wrong time. The pass read that time once.

**Fix.** Each batch of removals already reads the stored pause from the store. It now reads the safe time again after that response, and removes nothing unless that has reached the time of the pass. Using the last `Date` without extrapolation would also work, but needs a second clock in every implementation of the store's interface, since commit times need the estimate.

**Cost.** No request. A pass whose time is not confirmed also skips its size limits, which the next pass applies.

**Test.** `WrongClockTest.jumpOfBothClocksOfANodeExpiresNothing`.
