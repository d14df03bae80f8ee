# Hanging PUTs beside other faults exceed the bound of a call (open)

- **Found by** an [independent check](../experiments/independent-check-0.3.md#failures). Calls took 34.8 s, against 30 s, while an owner was paused, ZooKeeper lost its data, and 40% of the journal PUTs were held.
- **Cause in the simulation.** A PUT has at most four attempts in flight. If all hang, as for 2.6% of the PUTs at that rate, the next starts after the timeout of 10 s. The controller meanwhile moves the stalled container,
  and the next takeover can meet the same fault. The real run had one stall of 7.5 s and one takeover of 11.8 s, which fit this, but its logs do not prove it. The calls of 69 s on an overloaded machine are not traced.
- **Random faults did not suffice.** With that pause and loss, 40% of the journal PUTs hanging and 40% of the PUT responses lost, the slowest append of 12 seeds took 17.4 s, and 19.0 s without the loss. The hanging PUTs alone gave 7.6 s.
- **Test.** `OverlappingFaultsTest` therefore chooses the PUTs: four attempts hang for each of the takeovers' first seven PUTs of journal and epoch records. An append takes 43 s, which is an expected failure, and 33 s with only the journal's.
  If three attempts hang, it takes 7.7 s.
- **No fix was tried.** More attempts in flight would also add load to a store that is slow.
