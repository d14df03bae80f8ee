# `export --all` stalled beside a writer

- **Found by** an independent model tester.
- **Symptom:** 3,000 small segments had not been exported after 120 s and 900,000 requests.
- **Cause:** each of 512 tasks recovered the container by itself when an object was collected.
- **Fix:** the tasks of a container share their latest version, and one recovery at a time. A task waits for one that starts after its call, since only that can prove a loss.
- **Cost:** a task may wait for two recoveries.
- **Test:** `SharedVersionTest`.
