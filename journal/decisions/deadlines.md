# One deadline, and attempts that resume

## Problem

Each layer had its own notion of progress. A request could therefore outlast its timeout while it progressed, or reach it on a path that
was never replaced because it still delivered something.

## Changes

| Request | Before | Now |
|---|---|---|
| Append | The timeout began below 4,096 predecessors | It begins at the submission |
| `read` | Each response restarted the timeout | One timeout. A stream of unknown length keeps one for each step |
| Queued gRPC call | Started even if its deadline had passed | Never started |
| Slow GET | Restarted once from its first byte, if that wasted at most 1/16; a table of targets exempted the repetition | Continues at its offset whenever its rest would take over 80 s |
| Path that drops large packets | Replaced forever | Padded probes fail, and a relay forwards |
| Slow path | Kept | Left for 30 s if its probe takes over 1 s and that through a relay under 250 ms |

## What failed

- A late ping as the sign of a slow path: in `slowPathOfOneClientDelaysNoAppendBeyondTheBound`, pings take only 1 s, within the timeout of a probe, while appends queue for 56 s.
  Only the comparison with a relay tells that from a slow node.
- 60 s for the rest of a GET restarted a 4 MiB download at 500 kbit/s, which `HttpConnectionTest` forbids.

## Not built

- The deadline does not reach the store scheduler as a value. A client's timeout cancels its call, and that cancels the reads. The 80 s assume the default timeout.
- The retries of `Rereader` and `OwnerObjectStore` stay. They decide whether an object is damaged, which must not depend on one caller's deadline.

## Later changes

- **A path that limits the rate** delays no small probe. Once in 10 s, the comparison now sends what the path has acknowledged in 2 s, at most 4 MiB. A fixed size would have missed every faster path,
  and trying the relay without a comparison would have doubled the load of a node that is merely overloaded. An older node refuses such a probe at once, and the path stays.
- **A forwarded read** looked silent behind a slow link to the relay, which passes on only whole messages of 1 MiB. The owner now sends it responses of 16 KiB. The test checks their size; no slow link was run.

## Cost

A `read` that is too large for its link fails although it progresses. So did a writer whose backlog took longer than the timeout, until the client [limited that backlog](../bugs/bug-small-appends-time-out-in-buffer.md).
