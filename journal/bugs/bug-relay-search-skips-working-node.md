# A client's search for a relay skipped the working node

- **Found by** the cluster simulation, in one of 12,000 seeds.
- **Symptom.** A read waited 11.7 s, although one node could reach both the client and the owner.
- **Cause.** The client probed one relay at a time, for 2 s each. A working relay lost its turn while the probe of a silent one was pending.
- **Fix.** Each relay has its own probe. Without a relay, the client probes all watched nodes at once, and then three others at a time.
- **Cost.** Up to three new connections at a time instead of one, while no watched node reaches an owner.
- **Test.** `ClusterSimulationTest.invariantsHoldWhenOnlyOneNodeCanRelay`: 12 of 100 seeds failed before the fix.
