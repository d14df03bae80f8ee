# Small appends time out in the buffer of an overloaded node's client

**Symptom.** One default node had 600,000 segments, each offered 128 bytes every 10 s. It acknowledged between 500 and 60,000 appends a second, and after five minutes the appends timed out.

**Cause.** The client's buffer limited only bytes. Its default holds 1.3 million such appends, which is more than the node completed within the request timeout.

**A fix that was reverted.** `BacklogLimit`, in 94e808ff, admits to each container 16,384 appends, and as many more as it acknowledges in a sixteenth of the timeout. Single runs on four shared cores:

| Limit | Slowest acknowledgement | Failed appends | Acknowledged MB/s |
|---|---|---|---|
| None | 127 s | 460,153 within 315 s | 3.2 |
| A quarter of the timeout, lifted after 5 s without an acknowledgement | 123 s or more | 43,238 within 285 s | About 3 |
| **A sixteenth, lifted only if the backlog was below half of it** | 63 s | None in 480 s | 2.7 |

The wrong guess was that silence means an outage. This node stalls for 10 to 60 s while it is overloaded, and the buffer filled in each stall.

**Limit.** A container that goes from a short backlog into an outage, and returns much slower, can still have more appends than it completes. Refusing those would block writers in every long outage.

**Why it was reverted.** An independent model reviewer showed that it refuses appends to a healthy container, against the documented rule for sizing the buffer. After 100 appends a second, `tryReserve` refused 82,845 of a burst of
100,000, which is 33 MB of a buffer of 512 MiB. After stalls of 5, 10 and 50 s at 15,000 a second, it refused 1,500, 6,000 and 127,500. Callers of `tryAppend` would drop data that 0.2.0 kept.

**Fix.** The second `BacklogLimit` separates the three cases that the first confused. A burst only delays callers that can wait, while acknowledgements double the limit. A silence of 2 s lifts the limit, and what
was buffered stays permitted while it drains. `tryAppend` is refused, and silence lifts nothing, only after the container has been measured to be saturated. The reviewer's bursts and stalls are now tests, without a refusal.

One writer called `append` in a loop, over a link of 10 Mbit/s to a real node, with a request timeout of 30 s. Single runs:

| Appends | Before | After |
|---|---|---|
| 600 of 100 kB | 246 failed | None failed; the slowest took 8.9 s, and all 51 s |
| 250,000 of 200 bytes | 106,787 failed | None failed; the slowest took 8.0 s, and all 58 s |

On loopback, 150 appends of 1 MB took 1.7, 1.8 and 2.1 s before, and 2.0, 1.9 and 1.8 s after, in alternating runs. The load of 600,000 segments was not repeated.

**Cost.** A blocking burst above 8 MiB waits for a few round trips, or for 2 s if its container is down.

**Remains.** The limit needs a measurement. A burst of `tryAppend` within the first 2 s, or a stall of a container that was keeping up, can still buffer more than the container then completes. Appends that
each take over 2 s on their link look like a stall; `awaitUploadWindow` covers them.

**Test.** `OverloadedContainerTest`. Its `appendsOfABurstDoNotTimeOut` and `appendsOfAStallDoNotTimeOut` are expected failures for the remainder. The same burst through `append` passes, and so does the same stall
if the container regains its rate.
