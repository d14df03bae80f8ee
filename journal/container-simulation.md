# What the container simulation found

The method is in `docs/simulation.md`. No run lost an acknowledged byte or returned a wrong one. After the fixes below,
the unused seeds 2,001 to 4,000 passed at commit 96e0ee2, with 42,964 takeovers.

## Defects in the product

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| A zombie stopped as failed, and its clients got `DATA_CORRUPTED` in place of a retryable error. | 4 of 100 | A publication or table merge read a table chunk that the successor had collected. Only queries probed the next epoch after a 404. | `EpochContext.runWithPinnedInputs` |
| The same, for a log chunk. | 7 of 500 | The first fix missed the checkpoint's reads of an inherited log. | The same |
| Collection never finished, and the journal's garbage list grew. | 5 of 100 (one examined) | With a batch size of 2, recording a batch created more garbage than the batch removed. The default size was not affected. | A batch takes at least 1,000 journal keys. |
| A request to collect returned success with nothing collected. | 2 of 1,500 (one traced) | It reached a zombie, which had no backlog and so made no write that would have found a seal. | Maintenance requests confirm ownership before they answer. |

## Defects in the test

- It treated the response to a retried creation as the segment's current state. A retry returns the original result, as a retried
  append does. Such a response is now checked for fencing and for order against deletions, but not for length.
- A handoff target never opened if its source was killed, so requests to it waited forever. It now opens after a timeout.
- It expected one requested audit to find a chunk that a zombie wrote after the listing. Those runs now close their zombies first.
  The runs that rely on background audits keep them.

## Mutants of the product

One-line changes, each run with seeds 1 to 100. The unchanged code failed none.

| Mutant | Failing seeds |
|---|---|
| The audit deletes permanent seals | 100 |
| Reads skip the ownership confirmation | 97 |
| Merges drop every tombstone | 92 |
| The audit ignores intents | 77 |
| A reader does not resolve again after a 404 | 24 |
| Age retention is 5 s early | 18 |
| Compaction publishes without checking its inputs | 8 |
| Marking is one byte ahead of the truncation | 3 |
| Appends skip the generation check | 1 |
| The audit marks chunks of a newer epoch | 0 |

The last mutant cannot lose data: a newer epoch exists only after the auditor's journal is sealed, so the mark never commits.
The two before it show that 100 seeds are too few to rely on.
