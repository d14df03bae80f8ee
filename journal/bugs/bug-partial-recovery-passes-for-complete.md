# A shortened copy passed for a complete recovery once it had grown

- **Found by** an independent model tester.
- **How it showed.** After `recover --length` and further appends, a full `recover` exited with 0, although the copy had other bytes.
- **Cause.** The recovery id lacked the selected end, and only the current length of the copy was compared.
- **Fix.** A selected end is part of the id. A source that exists can grow too, so a recovery records its end in the copy's [origin](bug-erasure-misses-copies.md), and a repeated one compares every byte that both have above it.
- **First attempt.** It compared only the last 16 KiB, so a copy whose own appends ended like the source's passed.
- **Tests.** `ProtectionEndToEndTest.shortenedCopyThatHasGrownIsNoCompleteRecovery` and `copyWhoseOwnAppendsEndLikeItsGrownSourceIsNoCompleteRecovery`.
- **Cost.** A checkpoint, which concurrent recoveries share, and two requests for each finished copy of a repeated recovery. A copy without an origin is compared whole.
