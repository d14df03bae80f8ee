# What checked format 12

## Testers

Six independent model testers used real processes, mostly at a load of 50 to 140 on 32 cores. They found 28 bugs. The later three found theirs in or beside that day's fixes, so the search has not converged.

| Code | Part | Finds | Result |
|---|---|---:|---|
| 748fda27 | Core, with a record of all calls | 2 | [Marking](../bugs/bug-repeated-range-deletion-stops-marking.md) is fixed, and [the slow listing](../bugs/bug-slow-listing-blocks-cold-start.md) partly |
| 748fda27 | Clients and Kafka, with a record | 7 | Fixed: [lost offsets](../bugs/bug-recovered-topic-loses-group-offsets.md), [a stale commit](../bugs/bug-stale-commit-after-valid-commit.md), [a slow link](../bugs/bug-newer-appends-overtake-on-slow-link.md), [brief prefix sessions](../bugs/bug-brief-prefix-session-loses-watch.md). Partly: [slow uploads](../bugs/bug-slow-kafka-uploads-exclude-fast-ones.md). Open: [librdkafka's prefetch](../bugs/bug-kafka-running-consumer-skips-records.md), [a second restore](../bugs/bug-second-restore-repeats-prefix.md) |
| 748fda27 | Backup, repair and upgrades | 7 | All fixed. [One lost data](../bugs/bug-repair-omits-retired-log-chunks.md). The fix of a backup without Kafka's catalog has no test of its own |
| 92907fdb | Resends, ZooKeeper, lifecycle rules | 4 | Three are fixed, of which [one was a regression](../bugs/bug-slow-gets-stall-resends.md). The fourth was a missing upgrade step |
| 3075e64d | Repair, backup and Kafka's offsets | 5 | Three are fixed, of which two were regressions. A consumer that runs through a recovery is open. For a repeated catalog, only the document changed |
| d5c75420 | Kafka's commits and uploads | 3 | All were regressions. Two are fixed, and one partly |

The model of the peers also showed that [a confirmation by any half was unsafe](../bugs/bug-half-of-peers-confirm-superseded-owner.md) from nine nodes on. That is fixed.

No tester has tried the corrections of the resends, the unproved writer in a copy, the wait in a cold start, or the exact trigger of the route's fix.

## Histories

Each checker was written by a tester, and rejected that tester's falsified histories.

| Code | Histories | Result |
|---|---|---|
| 748fda27 | Eight native: 3.5 million calls, 387 faults | No wrong or lost byte. Two exceeded the bound of 30 s, with calls of up to 50 s |
| 748fda27 | Seven of Kafka: 1.3 million records, 116 faults | No violation. The tester judged four reports in two of them to be errors of its harness, and did not repeat those seeds |
| d5c75420 | Two native: 790,000 calls, 118 faults | No wrong or lost byte. In one, two holds exceeded the bound, by up to 4 s beyond the outages that excuse a call. They were not traced |
| d5c75420 | One of Kafka: 175,000 records, 19 faults | No violation |

Only Kafka's commits and the reservation of its requests have changed since d5c75420.

## Other checks

- **Upgrades.** Nodes of each of the formats 1 to 8 were killed under load, and d5c75420 served every byte of their stores, to their own Java clients too. The client of format 1 gets the offset -1 for a resend from before the upgrade.
- **Simulation.** [155,492 takeovers](../bugs/failing-simulation-seeds.md#format-12), of which three exceeded their bound of 3 s.
- **Sixty machines.** [One run](fleet-time-account.md#format-12) kept every byte.
- **The testers' earlier scripts.** On ef13f7a5, 86 of the 87 scripts of the R bugs passed, on a loaded machine. The takeover without ZooKeeper is open.
  Of the other 103 scripts, 102 passed, two of them once their checkout of 0.1.0 was configured. That of a failover during a bucket's outage failed twice in its setup, and then passed three times with a diagnostic line.
  It needs a container without objects in one bucket, and those three runs had only one or two, so the failed ones probably had none.
- **A fresh clone.** `bin/epochstore demo` passed on d5c75420. `mvn verify` had passed 14 of 19 modules when it was stopped after 29 minutes, to free the machine.
- **Cost.** [The main job](../../docs/performance.md#main-job) and [six other workloads](../../docs/performance.md#other-workloads-beside-format-8) alternated with 1519fd35.
