# A long first backup reported only its last attempt's duration, and more progress than its total

- **Found by** an independent model tester of the operator's tools.
- **Cause:** a backup's start time is that of its last pins. A later attempt planned only the changed chunks, and then also scanned the remaining ones, which include some of those.
- **Fix:** the command measures its own duration. Each attempt plans the changed and the remaining chunks again. `backup list` still counts from the last pins: a stored duration needs a tag, for which earlier commands refuse the catalog.
- **Cost:** one more scan of the remaining extent rows every 15 minutes.
- **Test:** `BackupTest.durationOfAFullCopyIncludesAllItsAttempts`, `fullCopyReplacesItsPinsAndReadsEachChunkOnce`.
