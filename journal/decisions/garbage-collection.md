# Marking, collection and the audit

## Pacing

**Problem.** A mass truncation must be collected at over 10,000 chunks a second without crowding out appends. The simplest
design was tried first: one DELETE of 1,000 keys in flight in each container, and 4,000 rows in each transaction.

One run of `bench workloads/purge.json --set rateMBps=20` at 079390f collected 31,457 chunks a second, through a node
crash, with a maximum garbage age of 33.6 s and no leaked or missing object. The machine was overloaded and the run was
flagged invalid, so the rate is only indicative. It gave no reason to add parallel deletes.

## Backing off before appends suffer

**Problem.** The collector backed off only after its own failures. That looked sufficient while the emulator's throttle
counted a DELETE of 1,000 keys as one request. If each key counts, the store accepts the DELETE and throttles the log
PUTs after it, and the collector's backoff resets at each success. This is a model; it was not measured on S3.

`DeletionPacer` reacts to any throttled request of the node, and makes requests smaller as well as rarer. Both versions
ran at the same time on each seed, with the throttled workload of [the figures of 0.1.0](../experiments/figures-of-0.1.0.md#collection):

| Version | Append p50, seeds 1 to 3 | Append p99 | Chunks a second |
|---|---|---|---|
| Backoff on own failures (e5e6a23) | 457, 301, 337 ms | 16,892, 9,519, 10,060 ms | 2,445, 2,518, 2,364 |
| **Pacer (552700d)** | 121, 126, 127 ms | 330, 296, 371 ms | 1,397, 1,393, 1,464 |

Other commits lie between the two. In `PurgeTest`, disabling only the pacer raises the appends slower than 300 ms from
2 to 50 of 500. The cost is about 40% of the deletion rate under throttling, and any isolated 503 also slows deletion
for up to 40 s. Without throttling, the purge runs at 31,531 chunks a second.

## Recording a deletion creates garbage

Removing garbage rows writes a table chunk, which a merge later turns into garbage. If that mark were a row too, an idle
container would write forever. Table chunks are marked in the journal, and removing a journal mark changes no row.

## Auditing a fenced epoch without listing its data

Listing a fenced epoch's whole prefix three times costs as much as that epoch wrote. A fenced owner can start uploading
only segment chunks whose intents were pending, and the next epoch's record names them. The audit probes those keys and
lists just the four system prefixes. A delayed duplicate of an older segment chunk is left to the rotation.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| An append with a 5-minute retention was gone within 2 minutes | Clocks were compared only at expiry. The store's clock had been behind at the commit | `CommitClock` does not follow the store's clock backward |
| With half the keys of each DELETE throttled, 6 of 20 chunks remained after 2 minutes | Every partial failure doubled the backoff, despite progress | A constant delay while any key succeeds |
| The purge workload reported 3 chunks a second | The status showed no backlog while the truncation was still in the live log, so the measurement ended before collection began | Marking counts as pending from the commit |

## Can the tests fail?

Six mutants were applied: sparse packs evict everything, publication skips validation, the audit ignores intents, the
audit deletes a permanent seal, marking is off by one byte, and retention has no clock margin. The last survived, since
the simulated store's time was equally accurate at commit and at expiry. The test now makes it lag at commit, and fails.
