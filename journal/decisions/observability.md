# Metrics and the status page

## Problem

CPU per GB is a headline figure, so metrics must add no work per append, no timer and little start-up time.

## Decisions

- Append latency is one sample for each request and container. Load, backlogs and ages are computed by the scrape from
  the status that a container already keeps. The store monitor counts store requests, so there is no further wrapper.
- The listener uses Netty on one thread of its own, which is idle without connections. A scrape on an event loop would
  delay appends.
- The default port is ephemeral. A fixed port, or an offset from the client port, can collide on a shared machine.
- The page requests reports through a node-to-node call, because the role `node` has no read permission.
- Liveness ignores ZooKeeper and the store. Otherwise an orchestrator would restart every node during an outage.

## Cost

All figures are from an overloaded 32-core machine. The effect on CPU per GB was not measured end to end.

| Item | Measured |
|---|---|
| One timer sample, in a loop of 3 million | 181 to 246 ns of thread CPU time |
| The registry and its meters, in a new JVM | 210 to 312 ms of thread CPU time, six runs |
| A scrape of 34 kB, under load | 239 ms for the first, then 27 to 38 ms |

A wrong guess: that the 2 MB protobuf exposition library caused the start-up cost. In three alternating runs, it was 227
to 257 ms without that library and 210 to 241 ms with it. Plain counters with a registry that the first scrape creates
were not tried.

## Trial of the runbook

Three nodes, the emulator and Prometheus 2.42. Every dashboard query returned series; Grafana itself was not available.

- A killed node, a killed ZooKeeper, a store outage and paused retention each activated their alert rule.
- Without ZooKeeper, `cluster status` keeps retrying. The first draft said that it fails.
- The emulator does not overwrite objects, so replacing a corrupt one there needs a DELETE before the PUT.
