# A request failed on damage that only an earlier prefetch had read

- **Found by** the container simulation, after [the fix of stale damage errors](bug-damage-error-outlasts-repair.md).
- **Symptom:** a query failed with `DATA_CORRUPTED`, although the object was intact again before the query began.
- **Cause:** a failed claim answered every request that was queued at its start. But a claim continues the scan of its prefetch, which keeps the corrupt slots that it has read.
- **Fix:** a claim that follows a prefetch gives no request a permanent error. Such requests wait for the next takeover, which reads everything again.
- **Cost:** with lasting damage, their error arrives 2 s and one takeover later.
- **Test:** `DamagedObjectTest.queryAfterARestoreSucceedsInSpiteOfAFailedPrefetch`.
