# Clocks with the same error expire data early (partly open)

**Found by** a model's review. If the node's and the store's clocks step ahead together, age retention removes bytes early.

**Fixed.** Expiry used the latest bucket's clock; it now uses the earliest reachable one, so one correct bucket suffices.
`WallClockHistory` limits age by the monotonic clock, which protects every process that was running before the step. At first only retention passes
sampled the clocks, so a node without containers missed the step; now each tick of the node does. The
cost: a suspension looks the same, and delays the expiry of earlier bytes on that process by its length.

**Second fix.** A node that started after the step still expired the bytes, so a rolling restart sufficed. The member that verifies a join now returns its history,
including what it has inherited, and the joining node merges that before it can own a container (`ClockHistoryExchange`). A merge only lowers the cutoff,
so neither a wrong peer nor a delayed response expires anything early. The cost: the delay after a suspension passes to the nodes that join through that member,
and so can outlast its restart. It applies only to bytes from before the suspension, and ends one maximum age after it.

**Open:** a process that starts after the step, and reaches no member. In one history, all nodes stop and a day passes. In another, they
stop and all clocks step by a day. A new node gets the same responses and clock readings in both. It must expire the bytes in the
first, and so does in the second. Waiting for the whole maximum age after each start would stop retention at every deploy.
Fences and progress markers hold no time, and so do not help.

The proof does not cover a step that the nodes saw before all of them stopped. They could store their history, which was not built: it needs a new stored object,
and the time for which the cluster was stopped would still come from the wrong clocks.

**Tests.** `WrongClockTest`; `stepThatAllClocksShareExpiresNothingOnNewNode` is the expected failure. The mutant
`expiry-ignores-node-clock` survived 400 seeds with the monotonic limit in place, so it names that test.
`ClockStepTest` covers the node's tick, and catches the mutant `idle-node-ignores-clock`. Its rolling restart catches `join-ignores-clock-steps`.
