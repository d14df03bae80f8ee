# Clocks with the same error expire data early

**Found by** a model's review. If the node's and the store's clocks step ahead together, age retention removes bytes early.

**Fixed.** Expiry used the latest bucket's clock; it now uses the earliest reachable one, so one correct bucket suffices.
`WallClockHistory` limits age by the monotonic clock, which protects every process that was running before the step. At first only retention passes
sampled the clocks, so a node without containers missed the step; now each tick of the node does. The
cost: a suspension looks the same, and delays the expiry of earlier bytes on that process by its length.

**Second fix.** A node that started after the step still expired the bytes, so a rolling restart sufficed. The member that verifies a join now returns its history,
including what it has inherited, and the joining node merges that before it can own a container (`ClockHistoryExchange`). A merge only lowers the cutoff,
so neither a wrong peer nor a delayed response expires anything early. The cost: the delay after a suspension passes to the nodes that join through that member,
and so can outlast its restart. It applies only to bytes from before the suspension, and ends one maximum age after it.

**The wrong proof.** We had argued that a process that starts after the step, and reaches no member, cannot be protected: it cannot tell a day of downtime from
a step of a day, and must expire the bytes after the downtime. It need not. The documents promise that nothing expires early, and permit delays.

**Third fix.** Each node stores its history every minute (`ClockHistoryKeeper`). A node that gets none from a member reads the last record, and merges it like
a response that was delayed since it was written. So time that no process measured is never age. Until then it expires nothing by age, but serves.

| Option | Cost | Verdict |
|---|---|---|
| Hold back the unmeasured time until an operator confirms the clocks | A command and a state after every full restart. Unconfirmed, it is the chosen design | Rejected |
| Trust a gap below some threshold | A step below it expires early, and such steps add up | Rejected |
| The history in each container's tables | An idle container would publish every minute, or lose its whole idle time at a restart | Rejected |
| Every starting node reads the record | Each restart of a rolling upgrade would lose up to a minute | Rejected |
| **One record for the cluster, read only without a member's history** | A LIST, a PUT and a DELETE for each node and minute. A full restart delays earlier bytes by its downtime and up to a minute | Chosen |

The history now outlives all processes, so it is limited to 256 periods. The smallest step moves to the end of its period, which only delays expiry.

**Evidence.** On real processes, the emulator and the only node were killed, and restarted with clocks a day ahead. Bytes with a maximum age of 75 s expired
after 20 s on version 0.2.0, and after 104 s now.

**Changed checks.** The new mechanism hid two mutants. The rolling restart now deletes the records, so that only a member can supply the history, and
`idle-node-ignores-clock` also removes the sample that precedes each record.

**Fourth fix.** The first start after format 5 has no record, and neither has a start after the loss of all four. The creation time of the `cluster` object now replaces it, so no earlier byte expires for one maximum age
(`ClockStepTest.stepThatAllClocksShareExpiresNothingAtAStartWithoutAClockRecord`).

**What remains.** A store without a record that is copied after the step has no earlier time. And an acknowledgement can be delayed without bound after the owner's last reading of a clock, by a suspension or by the network,
so no node can measure age from it.

**Tests.** `WrongClockTest`. The mutant
`expiry-ignores-node-clock` survived 400 seeds with the monotonic limit in place, so it names that test.
`ClockStepTest` covers the node's tick, and catches the mutant `idle-node-ignores-clock`. Its rolling restart catches `join-ignores-clock-steps`.
Its restarts of all nodes catch `bootstrap-ignores-stored-clock`.
