# Clocks with the same error expire data early (partly open)

**Found by** a model's review. If the node's and the store's clocks step ahead together, age retention removes bytes early.

**Fixed.** Expiry used the latest bucket's clock; it now uses the earliest reachable one, so one correct bucket suffices.
`WallClockHistory` limits age by the monotonic clock, which protects every process that was running before the step. At first only retention passes
sampled the clocks, so a node without containers missed the step; now each tick of the node does. The
cost: a suspension looks the same, and delays the expiry of earlier bytes on that process by its length.

**Open:** a process that starts after the step. In one history, all nodes stop and a day passes. In another, they
stop and all clocks step by a day. A new node gets the same responses and clock readings in both. It must expire the bytes in the
first, and so does in the second. Waiting for the whole maximum age after each start would stop retention at every deploy.
The proof does not cover a node that starts beside a surviving peer. Passing the history between nodes was not built. It would
also spread the delay of each suspended machine to the whole cluster. Fences and progress markers hold no time, and so do not help.

**Tests.** `WrongClockTest`; `stepThatAllClocksShareExpiresNothingOnNewNode` is the expected failure. The mutant
`expiry-ignores-node-clock` survived 400 seeds with the monotonic limit in place, so it names that test.
`ClockStepTest` covers the node's tick, and catches the mutant `idle-node-ignores-clock`.
