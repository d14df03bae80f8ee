# A log on two of three buckets

## Problem

A fast log needed all data in S3 Express: in one zone, at five times the price. With hashed keys, one slow bucket also slowed every container.

## Decisions

Only the chosen options were built.

- **The quorum lies below the search.** `LogQuorum` turns the copies of a slot into one observation, so scanning and sealing are the same for one and three copies.
- **Each copy has its own mark.** The marks of a bucket that is down then coalesce, and delay no other deletion.
- **A copy in a chunk bucket is one more bucket of an inherited range.** It needs no list of its own, and is marked with its slot.
- **A contender's seals state nothing about earlier slots if there are three copies.** Two contenders may find different ends, and the one
  with the lower end would otherwise report a loss.
- **The third PUT is cancelled 250 to 500 ms after the commit.** Retries against a dead bucket would otherwise hold every chunk until the epoch ends.
- **A damaged extent keeps every copy.** When it is released, one copy is marked, and the audit finds the others.

## What the simulation found

| Fault | Fix |
|---|---|
| A contender copied a corrupted response to the chunk bucket, because a read of a whole chunk verifies only its payloads | It verifies the envelope too |
| A contender waited for a dead bucket that held the only copy that it had seen | It forgets that copy, and the other two buckets decide the slot |
| A damaged extent kept one copy, whose bucket was then lost | It keeps and reads all |
| With one bucket down, one corrupt response left a recovery waiting for that bucket | It repeats the request |
| A bucket was retired because of the last journal record, which was then lost, so live log was in a retired bucket | The version before must not need it either |
| A checkpoint could not pass the second range of one epoch | `AdvanceLog` passes any number |
| A read reported a missing chunk while its known copy was only unreachable | It waits, unless the chunk was checkpointed or the epoch superseded |

## Upgrade

A node of 29861ca, and in a second run one of e1a485d, served two hashed buckets, and was paused with a live log while its client kept writing. A new node
took over, and the old one resumed for 10 s. All 40,552 and 41,205 acknowledged appends were read back at their offsets, with no duplicate. The first
acknowledgement came 15 and 17 s after the pause, including the start of a JVM without an AOT cache on an overloaded machine. No cold start was timed beside it.

## Long runs

| Log buckets | Seeds | Takeovers | Failed seeds |
|---|---|---|---|
| 3 | 4,800 | 152,444 | 4: an error that named an unwritten copy, a takeover of 3.3 s, a failure to verify a bucket record, and a report of a collected slot as lost |
| 1 | 5,000 | 151,713 | 6: the early retirement above, four reports of a collected slot as lost, and a fenced owner's table chunk that landed after the final audit |

All but the late chunk were addressed afterwards; the first by a change of the fault injector. The runs were not repeated on the fixed code.
