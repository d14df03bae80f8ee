# A lost inherited log chunk stayed a retryable error

- **Found by** an independent model tester, on a store whose listings took 450 ms.
- **Cause.** A blocked takeover waits 2 s for the listings that confirm an absence. Their later result expired after 10 s, before the next attempt failed.
- **Fix.** If consecutive attempts fail for one key, the previous result applies while the next listing runs.
- **Failed attempt.** Updating the error when the listing ended changed nothing: a request gets a permanent error only from an attempt that starts after it, and that attempt's listing was pending again.
- **Test.** `RepairTest.lostLogChunkIsReportedAfterAListingThatTheTakeoverDidNotAwait`.
- **Cost.** With slow listings, the second attempt reports the loss. If the object is put back while its GETs wrongly find nothing, one more attempt reports it as lost.
