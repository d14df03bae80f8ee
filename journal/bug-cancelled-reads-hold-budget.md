# Cancelled reads of a failing object hold the read budget (open)

- **Found by** an independent model reviewer.
- **Symptom.** The GETs of one chunk answer 500. After 80 reads of it have timed out, a large read of another container gets no answer
  until the fault ends.
- **Cause.** `ReadAheadQueue` releases a charge only when its GET completes, an owner retries a GET without a limit, and `RangeReadCall`
  does not notice the cancellation while it waits.
- **Tried.** No fix yet. Closing a reader must cancel its store requests, except those that other readers share through the page cache.
- **Test.** `StarvationTest.cancelledReadOfAFailingObjectBlocksNoOtherRead`, an expected failure.
