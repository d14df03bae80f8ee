# Repair by proof

## Problem

The [first repair](repair.md) tried to finish with a container that needed no further decision. Where objects were lost, it inferred what they had
held: truncations from incomplete rows, restored lengths from intents, published compactions from sizes. Each fix added a rule, and many of its bugs were
such a rule going wrong. Eight stayed open. Three properties made each error permanent: the repair marked objects for deletion, an uncertain segment was
sealed for good, and bytes that fitted no rule were dropped.

## Decision

A repair uses only what a surviving record proves, and makes every other outcome reversible. The [manual](../../docs/fsck.md#repair) has the rules.

| Before | Now | Why |
|---|---|---|
| Uncertain segments were sealed | They are suspended until `repair resolve` | A needless seal is final, so the old rules had to avoid it by guessing. A needless suspension costs one command, so the rules can be conservative |
| Bytes without a row became segments or were dropped | They go to lost+found | A footer proves offsets, but not that the segment still exists |
| Unused objects were marked or quarantined one by one | One pin of all earlier epochs, and no marks | No object is classified, so none is misclassified. After `release` the ordinary audit finds the garbage |
| The next epoch was reserved for a time | A terminal record, and a new history | It does not expire, and its keys cannot collide with those of a lost epoch |
| Tests listed the expected losses | Conservation of bytes | The oracle parses every stored object itself, and requires each byte to be served, provably discarded, or in lost+found |

`resolve`, `adopt` and `release` are rebuilds with one more input. A log operation would not interrupt the container, but needs an RPC, a new id for a
live segment, and a running node. They are rare, and the rebuild already has the fencing.

## Redundancy

The design proposed to store every table chunk and epoch record twice. The condition was that a repair otherwise recovers less than before after the
loss of one object.

| Lost object | Without a second copy | Decision | Cost |
|---|---|---|---|
| Table chunk | The same bytes as before, some only after `repair adopt` | One copy | None. A second copy would double the PUTs of every checkpoint and merge |
| Journal record | Every segment suspended, where the old rules often guessed right | Each delta repeats the edits of its predecessor | No request. The mean record of the fixture bucket grew from 77 to 96 bytes |
| Epoch record | Its inherited log unknown | Slot 1 repeats it, beside the tables that it already repeated | A few bytes for each takeover |
| Table chunk with the fork lengths | Ancestors' chunks unproved | The first epoch record of a history repeats them | One id and offset for each segment, once for each repair or restore |

Several consecutive lost records now suspend every segment, where the old repair sometimes reported no uncertainty. That was right in its tests, and wrong in 1 to 2% of simulated cases.

## Time

The aim was 10 s for a container of 160 MB, and it was missed. These are single runs of the whole command against the emulator's S3 Standard profile, without the AOT cache, on
32 cores with a load average of 35 to 100. Each row adds its damage to that of the rows above.

| Damage | Version 0.2.0 | Now |
|---|---:|---:|
| None | 9 s | 7 s |
| One corrupt block | 30 s | 15 s |
| Half of a 40 MB chunk corrupt | 79 s | 18 s |
| A missing chunk | 38 s | 30 s |

A missing chunk alone took 23 s: 4 s for the JVM's start, 4 s for recovery and the metadata check, 10 s for the payloads and rereads, and 5 s for the rebuild.
The check before the rebuild takes most of the time. It reads an absent object again for 4 s and a corrupt one for 1 s, and only the delays count.
Each of about 14 attempts recovered the container again, or read the whole corrupt chunk. It now recovers after the first and the last attempt, and starts a reread at the part that failed.

A LIST takes over 300 ms on that profile, and a repair made about eleven in a row. Five of them now overlap others, which by that figure saves 1.8 s.
Before that change, at a load average of 60 and without the AOT cache, a corrupt block took 23 s: 5 s to start, 9.5 s for the check, 1.4 s for the fence, 2.7 s for the survey and 3.4 s for the rebuild.
A missing chunk took 34 s. Its rereads alone take over 4 s, so 10 s is unlikely for that case.

Afterwards, single runs with the AOT cache on 4 cores at a load average of over 75 took 6.3 s without damage, 11.7 s for a corrupt block, 14.5 s for 15 MB of corrupt blocks, and 17.6 s for a missing chunk.
Over 2 s of each was the JVM's start. The survey fell to 1.1 s, but the cache and the load differ too, so the change's own gain is not isolated. No run was on an idle machine.

## What failed

- **Proving a lost journal tail by time.** A table chunk with later commit times than the stored log seemed to prove a lost tail, but times do not order slots. The tables now
  state the log position at which their checkpoint ends, and a position beyond the stored log is the proof.
- **Counting unverified chunks as recovered.** The damaged chunk of an earlier repair stays pinned, so each later repair took it for a copy of the lost range, and rebuilt again.
  An unreferenced chunk that covers a gap is now read first.
- **Bisecting a corrupt chunk serially.** Half of a 40 MB chunk took 69 s. A failing range is now split in 32 parts that are read in parallel.
- **Taking a terminal record's placement for an owner's.** It has no log, and so hid the buckets of the epoch before it.
- **Listing bytes in a retired bucket in lost+found.** The operator may empty that bucket after the repair, so they are copied.
- **Listing unverified chunks in lost+found.** No check reads the chunks of a segment without a row, so a corrupt one was adopted and then failed its reads. Four of 20 simulated histories with several damaged objects showed it.
- **Forgetting a truncation.** The start offset of a segment in lost+found came from an obsolete row that the repair did not keep, so the next repair listed truncated bytes. The entries now have it.
- **Naming a log chunk by its copy.** A second repair that read another copy took the entry for a new one.

## Deleted segments and lost records

**A deleted segment returned although the lost chunk had no row of it.** A chunk of level 0 spans nearly all keys, so its loss made every absent row uncertain, and the bytes of each deleted segment
in a shared pack went to lost+found. The simulation's checker found it once other changes had rerolled seed 0. An id is never reused, so the absence in an older complete set of chunks proves the deletion:
one whose counter has passed the id, with all older ones. The first version of that rule would have dropped live bytes, since an import's first counter also covers the segments of its inherited log.
`RestoredStoreRepairTest` has that case.

Two cases remain, and both end in a suspension that one command resolves.

| Case | What a proof would need | Why it was not built |
|---|---|---|
| The lost table chunk had the deletion itself | The deleted ids in each chunk's descriptor, or a second copy of the chunk | Descriptors are repeated in every snapshot and permanent epoch record, and one bulk deletion has 100,000 ids. A limit would leave the case open |
| Several consecutive journal records are lost | A chain of the checkpoints' log ranges in the table chunks | It proves nothing once a merge in those records has replaced a listed chunk, nor for a last chunk that is lost too. The first repair had such rules, and was wrong in 1 to 2% of simulated cases |

## The module

The tests and simulations of `core` use `fsck` and `repair`, and Maven forbids a cycle of modules even in the test scope. Moving those tests to the module `repair` would have left `core` with almost none.
Its tests therefore compile the sources of `repair` a second time.

## Not built

A `--source` option that reads a second copy of the store. Putting its chunks at their keys and repeating the repair has the same effect.
