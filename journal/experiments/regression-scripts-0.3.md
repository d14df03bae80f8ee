# The regression scripts on 0.3.0

The regression scripts reproduce earlier bugs on real processes. They are kept outside the repository. A model tester that wrote none of the
product's code ran 101 of their 102 invocations, which cover 88 bugs, on two commits. **No regression was found.**

Each invocation had its own network namespace and four cores, which other work shared. The load average was mostly 50 to 100 on 32 cores.
A script exits with 0 if its fault is absent, with 1 if it shows, and with 2 if it could not run. Exit code 2 is not a pass.

| Commit | Scripts | Exit code 0 | 1 | 2 |
|---|---|---|---|---|
| 1ebf9d2c | 101 unchanged | 98 | 0 | 3 |
| ce2cdc23, the release candidate | 95 unchanged | 95 | 0 | 0 |
| ce2cdc23 | 6 adapted, of five scripts | 6 | 0 | 0 |

On 1ebf9d2c, three scripts ran twice, because the runner was stopped to free two cores and lost their exit codes. Neither run reported a fault.

## Adapted scripts

The first three exited with 2 after an intended change. The other two passed, but no longer reached the step that had exposed their bug.
Each copy exits with 1 on dd8c34d9, which has these bugs. That shows that the original checks still fail; the steps that only 0.3.0 has were not seen to fail.

| Bug | Why the script was outdated | Change in the copy | Fault on dd8c34d9 |
|---|---|---|---|
| Retention truncates after a confirmed pause | `gc status` now reads the tables, whose GETs the script holds. The command's timeout of 2 minutes equals the script's | It passes `--timeout 5s`, and accepts exit code 5. The output must still show the pause | 9,000 of 10,000 bytes are truncated |
| Retention splits an append after a repair | Its payloads of zeros are now compressed, which fails its check of the chunk's size. A repair also pauses retention, so nothing would be truncated | It appends random bytes, runs `repair release`, and requires a truncation | The start offset is 9,043,968, with appends of 1,000,000 bytes |
| `repair` unseals a segment and restores a removed size limit | The segment is now suspended, and the script did not expect `SEGMENT_SUSPENDED` | It accepts only that refusal, and only if the report names the segment. It checks the size limit again after `repair resolve --reopen` and `repair release` | A sealed segment accepts an append, and 12 bytes are truncated |
| A restore replays a discarded log, in two variants | The import now refuses the copy, and the script ended there | It continues with `repair` and `repair resolve --reopen`, and requires four acknowledged appends. It reads from the end of the range that is declared lost | A read differs from the acknowledged appends, in both variants |
| A test cluster on a copy deletes the original's chunks | The test cluster now waits for `accept-restore`, so it deleted nothing. The grace period would also have kept the chunks for 24 hours | It accepts the restore, sets the grace period to 0, and requires the deletion and the collection to succeed | The original's export fails |

Wrong guesses in the copies:

- The restore's copy first read from offset 0, and exited with 2. The copied buckets lack 12 bytes, which `repair` correctly reports as lost.
  It also took a failed append for a failed setup, although that is a symptom of the bug on dd8c34d9.
- The test cluster's copy first changed only the grace period, and passed. Its log showed that the node had never joined.

## Limits

- The script of [failover with unstable ZooKeeper connections](../bugs/bug-no-failover-with-unstable-zookeeper.md) was not part of these runs. That entry has its results.
- The simulation seeds that accompany the scripts were not run, nor were the scripts' control variants.
- A script has one trigger, and ran once on ce2cdc23, except the test cluster's copy, whose two versions both passed. Some of the bugs were races that showed in about half of the runs.
- Several scripts pass because a command or a node refuses the unsafe step. Only some of the passing scripts were read to see whether they still reach their trigger.
