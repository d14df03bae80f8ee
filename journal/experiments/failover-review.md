# Review of failover and forwarded calls

## Method

We read the authorization of forwarded calls and reports, and ran each case on real processes: 12 containers, and 60 writers that
append every 100 ms. These are single runs on a shared machine, so they show behaviour, not speed.

| Case | Result |
|---|---|
| A `Forwarded` header without a certificate, with an ungranted one or with an administrator's | `UNAUTHENTICATED` |
| Forwarding without credentials, without the role, or to an address instead of a node id | Refused |
| One node's log PUTs fail | Slowest append 6.8 s. Both probes answer 503 |
| The store fails for all nodes for 12 s | No failover. `/readyz` 503, `/livez` 200 |
| ZooKeeper restarts with older data | The assignment is restored. No failover |
| OpenWriter with 8.4 million empty items | `INVALID_ARGUMENT` in 75 ms |
| Slowest append after SIGKILL, two nodes | 0.56 and 0.58 s; previous release 0.35 and 0.45 s |
| The same, three nodes | 0.37 to 0.57 s; previous release 0.35 and 0.42 s |

## Faults fixed

- **Reports prevented a failover.** A read-only client reported two working nodes, which made the third one's stall look
  cluster-wide. Appends waited 24 s, until the reports ended. The stall rule now ignores reports: 7.4 s.
- **A node without one token took another container every 6 s.** A client of the previous release does not retry a refusal, so
  no trial concluded and the node looked idle. 39 of 60 writers failed. A refusal together with appends that stop at a move now
  ends balancing to that process for 15 minutes: 21 failed, those of the first moves. Remembering every refusal that long was
  rejected, because one anonymous call would then keep a new node empty.
- **A restart after SIGKILL logged "Two processes have the node id",** because the old session still existed. The warning now requires
  6 s of heartbeats from the process that is not live.

## Remaining weaknesses

- A principal with any segment grant can exclude a working node that has received no append for 2 s, even if it serves reads.
  The last destination is never excluded.
- From the code: repeated anonymous calls stop balancing to a node. They cause no failover or exclusion.
- Nothing detects a missing token before the first move. Nodes could compare a hash of their tokens and grants.
