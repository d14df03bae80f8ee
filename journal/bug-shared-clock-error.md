# Clocks with the same error expire data early (partly open)

**Found by** a model's review. If the node's and the store's clocks step ahead together, age retention removes bytes early.

**Fixed.** Expiry used the latest bucket's clock; it now uses the earliest reachable one, so one correct bucket suffices.
`WallClockHistory` limits age by the monotonic clock, which protects every process that owned a container before the step. The
cost: a suspension looks the same, and delays the expiry of earlier bytes on that process by its length.

**Open:** a process that first owns a container after the step. In one history, all nodes stop and a day passes. In another, they
stop and all clocks step by a day. A new node gets the same responses and clock readings in both. It must expire the bytes in the
first, and so does in the second. Waiting for the whole maximum age after each start would stop retention at every deploy.
Asking a surviving peer was not built.

**Tests.** `WrongClockTest`; `stepThatAllClocksShareExpiresNothingOnNewNode` is the expected failure. The mutant
`expiry-ignores-node-clock` survived 400 seeds with the monotonic limit in place, so it names that test.
