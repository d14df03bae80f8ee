# Carriers of virtual threads

## The problem

A node's tasks are short, and start in bursts. The JDK's scheduler wakes a carrier for nearly each, on whichever core is free. In a
quarter of fleet-slice (e1a485d, one simultaneous pair on a shared machine):

| Carriers | Their CPU time | Their context switches | MB per CPU-second |
|---|---|---|---|
| 32 | 4.06 s | 14,334 | 137.0 |
| 1 | 3.19 s | 6,823 | 145.9 |

The first run also logged its compilations. A fixed single carrier would limit readers, and a table merge would delay a takeover.

## Options

| Option | Result |
|---|---|
| A governor that samples the JDK's scheduler | Rejected in [event-loops.md](event-loops.md): it reacts after 50 ms |
| Virtual threads on the event loops | Not built. A loop that blocks on a lock can wait for a thread that only it can run, and deriving rows takes longer than a tick |
| **`CarrierPool`**: one queue, and another carrier only when a submission has waited 2 ms | 188, 214, 202 MB per CPU-second against 189, 199, 196, in the runs of [commit-schedule.md](commit-schedule.md) |

The gain is about 3%, and within the range of the runs; the context switches fell to about 6,000. It needs a private constructor of the JDK,
as the simulator does. Without `--add-opens`, or without that constructor, the JDK's scheduler applies.

A task that is submitted just after a long one has started waits up to 10 ms if nothing else is submitted. Name resolution blocks its
carrier, so the store's connections are still opened on the JDK's scheduler.
