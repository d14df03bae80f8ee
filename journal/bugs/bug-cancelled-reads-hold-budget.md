# Cancelled reads of a failing object held the read budget

Found by an independent model reviewer.
The GETs of one chunk answered 500. After 80 reads of it had timed out, a large read of another container got no answer until the fault ended.

**Cause.** A charge was released only when its GET completed, an owner retries a GET without a limit, and `RangeReadCall` did not notice a cancellation while it waited.

**Fix.** Each reader has a task scope, which its closing cancels, and its GETs wait through that scope. The end of a call closes its reader. Loads of table blocks, which readers share, are not cancelled; nor are reads of an inherited log that wait for a log bucket.

**Failed attempt.** Cancelling every wait of the reader also failed a call whose bytes needed no request. The next version missed the wait for a page that another reader loads, which an independent model tester found.

**Cost.** One scope for each reader, and one listener for each GET.

**Test.** `StarvationTest.cancelledReadOfAFailingObjectBlocksNoOtherRead`, which was an expected failure.
