# A new owner's catch-up was taken for a shared fault (fixed)

- **Found by** seed 776 of the cluster simulation, after other changes had shifted the seeds.
- **Symptom.** One of three nodes could not write its log. Its first container was failed over after 6 s, and its second after 15 s.
- **Cause.** The appends that had waited for the first takeover took over 1 s, so the new owner counted as congested for 3 s. The third node was idle. "Most nodes wait" then held, which also started the recovery period of 6 s.
- **Fix.** A node that has recently received a container, reaches the store and has no slow commit pending counts for neither side.
- **Not chosen.** Ignoring all past latencies would fail nodes over just after a short outage of the store. Counting such a node as healthy would do so under overload.
- **Test.** `ContainerProgressTest.slowAppendsOfAnotherMemberDelayAFailoverUnlessItIsCatchingUp`. The change has not run on separate machines.
