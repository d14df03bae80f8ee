# Safety review of format 2 and of store identity

Three questions: did a check become looser, can the new rules in `core` lose data, and can a copy of a bucket still serve silently?

## Copies of a bucket, on real processes

Each variant ran two emulators, ZooKeeper and one or two nodes with four containers. The CLI appended `A`, the bucket was copied through
the S3 API, and the CLI appended `B`. A dash means that the variant ran only after the fix.

| Variant | Before | After |
|---|---|---|
| SIGKILL; restart on the copy, with the same name at another endpoint | **Served `A`**, and the original then refused to serve | Conflict; the original serves `AB` |
| SIGKILL; the copy is restored in place | **Served `A`** | Conflict until `accept-restore` |
| The only node is paused; another starts on the copy at another endpoint | **Offset 1 was given twice**, and the correct node exited | The node on the copy exits |
| SIGTERM; restart on the copy at another endpoint | The copy claimed the three idle containers, after which neither store could serve all four | Conflict; the original serves all four |
| SIGKILL with another bucket name; SIGTERM with a restore in place | - | Conflict |
| The node on the copy starts during a restart of the cluster, or during a ZooKeeper outage with or without loss of its data | - | It exits |
| Two ZooKeepers, started together and then in turn | - | Both report the conflict; `AB` survives |

The cause was that a founder compared only bucket names, and the evidence is up to 5 s old after a crash.

| Option | Result |
|---|---|
| Treat every new endpoint as a copy | It misses a restore in place. After a crash, a replacement node behind a new proxy would wait for an operator |
| Check all containers at every cold start | One lost object would stop the cluster, and the last 5 s would still pass |
| Compare the creation times of two permanent objects, and check all containers only for a new endpoint (chosen) | Two GETs for a comparison. A replica that keeps creation times and is under 5 s old still passes after a crash |

A first version let `accept-restore` only discard the recorded times, which left the store unprotected until a periodic task recorded
them again. `eachRestoreInPlaceNeedsAcceptance` exposed that interval. The acceptance now records them in the same write.

## Checks

| Check | Finding | Now |
|---|---|---|
| `DamageIsContained` | One fault of a key excused every error that named it, of any kind, on any node, at any time | The same node must have received that kind of fault. For a query on an owner, no successful read may lie between the fault and the request |
| `UNAVAILABLE` | It passed without naming an object | It fails the run |
| An owner that stops on its own slot | One faulty read at any time excused it | It needs a lost journal slot |
| `StoreMonitor` | A lost *record* excused a claim without a seal in its slot | Only a lost seal does |
| The copy for `fsck` | It regains only objects that were lost on purpose | Unchanged |
| `WritersAreRemembered` | Stricter: only a requested removal excuses lost state | Unchanged |
| `LogFormatTest` | Only an unknown tag gets the new exception | Unchanged |
| `ParserFuzzTarget` | It had lost its seeds of format 1 | It has an epoch record and a table block of format 1 |
| The verifier's `GarbageIsDeleted` | As strict: exactly two journal slots, and consecutive | Unchanged |

Rejecting every stop after read faults failed 10 of 2,000 seeds. In each, a create found the owner's object present, and its rereads were
corrupt. One was a pack, which the looser check did not excuse either. So a read error could end an epoch, after 30 s. The check first
excused that. The owner now [rereads until it is fenced](damage-containment.md), and the excuse is removed.

Requiring a recent faulty read for every error was wrong, and failed 57 of 2,000 seeds: a blocked takeover, a blocked publication and
maintenance repeat a recorded failure without reading.

## `core`

Reading the changes to `takeover`, `journal`, `gc`, `audit`, `command` and `segment` found no loss and no wrong answer. An epoch that
format 1 wrote collected its marks without delay, so the loss of its last journal record is harmless only from the first takeover on.
