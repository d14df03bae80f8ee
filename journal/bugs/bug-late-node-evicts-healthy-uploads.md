# A paused or late node evicted healthy uploads

- **Found as** [a failure of `ListenerMemoryTest`](../experiments/changed-checks-0.3.md) on a busy machine.
- **Symptom.** While its budget for requests was full, a node that was paused, or whose event loop was 500 ms behind, ended the uploads of healthy clients with `RESOURCE_EXHAUSTED`.
- **Cause.** The stall timeout was measured in real time, which includes the time in which the node reads no socket.
- **Fix.** All budgets of the listener use `StallClock`, which advances by 100 ms only once every event loop has run a timer.
- **Cost.** Each event loop wakes ten times a second. A late loop also postpones the eviction of clients that really have stalled.
- **Test.** `StallClockTest`.
