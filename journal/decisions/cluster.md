# Failover, election and placement

## Problem

Clients may stall for 1.5 s after a crash and 4 s after a pause, and the takeover itself needs much of that. The bound
also applies when the failed node is the controller.

## Election

- A leader latch on an ephemeral znode was rejected without being built. A killed leader holds it until its session
  expires, and a session short enough for the bound would expire in every ZooKeeper leader election.
- Chosen: the controller is a field of the assignment znode. A standby that sees it fail replaces it and reassigns its
  containers in one compare-and-set. A false suspicion is safe, because fencing is in the store.
- Two standbys monitor every node. If they monitored only the controller, a second node that paused with it would be
  detected 2 s late, and the successor would have no takeover hints. This takes about four streams a node.
- A lost session alone fails nobody. That is why the return of ZooKeeper moves nothing.

One run with 3 nodes, 8 containers, 5 MB/s and `s3-standard`, on a shared 32-core machine at a load average of 90 to 250,
had a worst stall of 1,448 ms after SIGKILL and 3,678 ms over a pause and both kinds of isolation, and no move after a
ZooKeeper outage of 15 s. The benchmark marked the timings invalid because the emulator lagged.

## Placement

Single moves cannot relieve a node whose containers are each too large for any destination, so the balancer also
exchanges one container for several smaller ones. `PlacementTest` asserts the balance, move-count and noise properties.

Wrong guess: pinning an operator's container would be enough. In the run above, four operator moves drew four
compensating moves of other containers within 5 s, and another container moved 5 s after the cold start, while the load
averages were still rising. Balancing now pauses for 15 s after both events. A later run with six operator moves had seven
takeovers in total and a planned stall p99 of 392 ms, at a load average of about 50.

## Bugs found

- **The error of a container that failed to open never reached callers.** Clients followed only serving routes, so they
  kept retrying at the dead owner. They now follow a failover's route tentatively. A handoff's pending route is sent only
  as a redirect, so that clients do not abandon appends that the old owner is about to acknowledge.
- **An abandoned handoff was reported as a permanent error.** On an overloaded machine the handoff call timed out, and
  the target recorded that as a failure to open, with the non-retryable `INTERNAL`. It is the probable cause of the
  subscriptions that stopped in that run. Only corruption is now permanent.
- **A node stayed healthy while only its PUTs, or one bucket, failed.** Any response reset one timer. Each bucket now has
  a timer for reads and one for creates. Probing all of them all the time was rejected for its idle PUTs: the nodes that
  monitor a suspect peer probe on demand, and the controller fails the peer only on that positive proof.
- **A partitioned controller failed over healthy nodes.** The minority rule counted only peers that had timed out, and
  they do so at different ticks. Three nodes never showed it; with 60, a stalled controller caused 45 takeovers for its 5
  containers. Overdue peers are now suspected together, and the rule holds for 3 s longer while they reconnect.

## Distributing the assignment

Every node reread the whole assignment and all registrations at each change, and each write refreshed every
container's hint. A znode for each container was rejected without being built: a failover would not be one
compare-and-set. A write now also stores its delta in a second znode, and refreshes only the entries that it changes.
