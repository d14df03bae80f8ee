# One command for a run on several machines

## Problem

A run took nine manual steps that shared only a wall-clock schedule. On 60 machines, one attempt was lost to a start time that had already
passed. In the next, the warmup settled 87 s late, its compaction ran during the load, and the controller exited without a report.

## Options

| Option | Result |
|---|---|
| A driver that logs in to each machine | Not built. It needs a remote shell, which many test pools and schedulers do not offer |
| A fixed schedule with longer gaps | Not built. Settling has no bound, so any gap is too short or wastes the machines |
| The same command on each machine, with barriers | **Built.** Each machine finds its own lines in the host list |

The barriers and results are objects in a bucket of one more emulator, so the existing S3 client is the only protocol. ZooKeeper was
not used for them, because the run erases it and its faults are part of the workloads.

The single steps remain, for a cluster that someone else starts. There, a late warmup now makes the report invalid instead of ending the run.

## A lost log bucket

A requested collection waits for an unreachable bucket that holds garbage, so such a run never settled. Replacing the bucket, as an operator
would, needs the store's URI and a spare bucket in every mode. The settler instead waits for the marks and then requests an audit, which collects
in the buckets that answer.

## Result

`smoke` with 3 nodes, 3 ZooKeeper servers, 4 emulators, 2 generators, a kill and a lost log bucket took 137 s on three shared cores, with no violation.
All its hosts were loopback addresses.
