# Confirming reads by log commits

## Problem

Every query waited for a GET of the next epoch's record, up to four at a time for each container. Loads with many readers made 12,000 to
50,000 GETs a GB. One wrong 404 for that record also let a fenced owner serve a stale read.

## Rule

A slot confirms a read once it and all earlier slots have committed, provided that its first PUT began after the read arrived.
`model/read_confirmation.pml` verifies it, and rejects five weaker rules. The simulation catches `issued-slot-confirms` at seed 3.

## Which reads wait

A commit arrives after about 100 to 130 ms, and a probe after 35 ms, so the choice trades latency for requests.

| Policy on a steadily written log | Result |
|---|---|
| Every read waits (not built) | A sequential reader would fall from about 30 to 8 reads a second |
| Only a read that finds another waiting | Two queries a second to each container still made nearly all GETs of a consumer-restart run |
| **All but isolated and back-to-back reads** | consumer-restart fell from 15,931 to 8,567 GETs a GB, with other changes in between. The median of five reads a second rose from 51 to 93 ms |

Retries and rejections of mutations still probe. They occur only when no chunk is open, so no commit is expected.

## The wrong 404

A probe now sends two GETs, and both must find nothing. The median of a small read rose from 34 to 51 ms on a shared machine. The simulation gives each node one
wrong 404 for an epoch record, and catches `probe-trusts-one-404` at seed 9. It also found that the final check of an operator's maintenance
request used a single GET. A store that answers both GETs wrongly still permits a stale read. Probing a seal instead was not built, since
its slot depends on the PUTs in flight.

The first version of that fault hid each record once for the whole cluster, so a contender could use it up before any probe. With it, seed 1 stayed
damaged throughout and had no response for the replay test to compare.
