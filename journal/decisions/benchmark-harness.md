# Benchmark harness

The harness must verify every byte of a run with tens of millions of appends, attribute latency to faults, and run
sharded over machines, without becoming the limit itself. All figures are from a 32-core virtual machine that other
builds kept at a load average of 30 to 180. They show that the harness works; they are no performance baseline.

## Decisions

The alternatives in this section were rejected by reasoning, and not built.

- **Recompute payloads.** A payload is a counter-mode hash of seed, segment, writer and sequence. The trace has 32 bytes
  for each append, and a read at any offset is compared byte by byte. A stored checksum cannot verify a read that starts
  inside an append.
- **No unknown outcomes.** The client's timeout outlasts every fault, so a correct segment is exactly its acknowledged
  appends and the checker needs no search. The cost: a client that gives up on an append is not covered here.
- **Latencies are computed after the run.** Which requests a takeover affected is known only then. Shards therefore
  need no connection to the fault driver, and the report merges their histograms.
- **Gaps proportional to size, not exponential ones.** The byte rate is then exact even with rare 16 MiB appends.
- **Two store checks.** One compares keys and sizes with the trace and reads no metadata; `fsck` does the opposite.
- **A shell kills the children.** It waits for the end of a pipe from the parent. A shutdown hook misses SIGKILL, and a
  child that watches its parent cannot do so while it is stopped.
- **One loopback address for each node.** A proxy in front of a node then knows the source of each connection, which
  isolation in both directions requires.

## What went wrong in the harness

- **The first runs were all invalid.** The emulator's lateness was judged until the end of settling, a burst of large
  PUTs in which no latency is measured. It is now judged over the load only, and the emulator allocates its memory in
  advance. `fleet-slice` then had 0.39% late responses and was valid. The two changes were not measured separately.
- **Retention ran while appends drained.** After a drain of two minutes the read-back had 0 bytes left to verify.
  Retention now stops as soon as the faults are undone.
- **One cause hid another.** Ten examples were kept for each kind of violation, and about 5,000 failed appends used
  them up. A container's subscriptions then appeared to have stopped silently, and the first guess, a lost wake-up in
  tail delivery, was not borne out by the code. Examples are now limited for each message pattern.

## Product defects found

Both come from one run of `zombie.json` on a machine so overloaded that requests took seconds. Neither lost data.

- **A delayed `OpenWriter` attempt fenced its own retry.** The client held generation 48 while the writer's row had
  144, so all its appends failed. Opening now carries an idempotency token.
- **An abandoned handoff was a permanent error.** Its target recorded the timeout as a failure to open, which clients
  receive as the non-retryable `INTERNAL`. The logs show this for the one container whose subscriptions ended; the
  clients' own error was among the hidden ones. Now only corruption is permanent.
