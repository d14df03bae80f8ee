# Pins and backups

## Problem

A copy of a running store by another tool spans versions while the collector runs. It can lack appends that were acknowledged before it began, and
[no check of the copy can show that](../bugs/bug-restore-discards-epoch-silently.md). That proof covers only a copier that does not coordinate with the owners.

## Pins

A pin is a table row. It selects a version, all earlier epochs, or listed keys. The quarantine is pin 0, whose keys stay in table 12, so no store is migrated.

| What the collector does with a pinned mark | Cost | Chosen |
|---|---|---|
| Skips it in the queue | Each pass rereads every pinned mark. `container collect` never ends, and the backlog's age alerts. The bytes of a pin need a scan | No |
| Moves it under the pin, and back after the release | Two more row changes for each chunk, once. The pin's row counts its bytes | Yes |

The first option was the design's. It was rejected from the code, without a measurement. A released mark returns to the queue and not to a DELETE, because another pin may select it
(`UNSAFE_RELEASE_DELETES_KEYS`). A listed key that was never marked is left to the audit, since it may be referenced (`UNSAFE_RELEASE_MARKS_ALL_KEYS`).

An unreadable pinned version counts as referencing every key. Otherwise it would block the pass that ends its pin.

The default timeout is 15 minutes, not the design's hour. A container permits 64 pins, and a job that is killed every minute must not exhaust them.

"An ended pin cannot be renewed" was not enough. A delayed copy of `CreatePin` creates the id again for a later version, and the backup then took collected chunks for damaged ones. It now
also compares the version. This was found by reasoning about a retry that seed 52 of the simulation had refused.

## One catalog instead of a sequence for each container

The design gave each container its own sequence of manifests, and a backup named one of each. That needs a second compare-and-set anyway: a prune can drop a manifest after an
attempt has published it and before its backup names it. One sequence of catalogs makes every change serializable, and the model of one container is then exact.
A backup [repeats the previous manifest](../bugs/bug-unavailable-container-stops-backups.md) of a container that does not serve.

After a conflict the attempt starts again with new pins. Merging the two backups by version would also be safe, but needs a second rule for little gain.

## What a prune may delete

- **Dropped backups.** The backups that reference a chunk are consecutive, so a diff with the next backup and a lookup in the previous retained one decide. No listing is needed.
- **Uploads of interrupted attempts.** The design deleted keys that the latest manifest proves "allocated, without reference or intent". No version proves that for its own epoch: a key is allocated
  before its intent commits, so a higher key can commit first. The catalog instead registers each attempt between its pins and its first upload. The sweep lists, then reads the catalog, and deletes only if the latest
  backup began after every registered attempt.

## Histories

A cluster that was restored from an old backup references chunks again that later backups have dropped, and a paused prune may still delete them (`MUTANT_RESTORED_HISTORY_SHARES_CHUNKS`).
A container whose history has changed therefore starts a *generation*, which is a new directory, and is copied in full. Storing only the revived keys elsewhere would save that copy, but needs their list in every manifest.

Wrong guesses:

- A new generation was first the previous one plus 1. The sweep then had to spare all higher generations, and seed 7 of the simulation leaked the uploads of an abandoned one. It is now the id of the base backup, which no later attempt chooses.
- The distance between epochs seemed to identify a history. Two restores of one backup can be closer than that distance, so the manifest stores the first epoch from the lineage.
- The table reader seemed to repeat a 404. It leaves that to its caller, and one wrong response failed a backup (seed 12).

## Restore

The containers are reserved before the cluster record exists, and committed after the last copy. A second restore that was paused before its reservation could
end the history of a cluster that already serves, so it continues whatever state it finds there.

The reservation alone was a wrong guess. An independent model tester killed a restore, and followed the advice of the takeover's error to run `repair`. That took the uncopied chunks for lost, committed the
containers with the original's ids, and the restore then skipped them. No node or tool now opens the store between two markers.

A restore pauses retention. An operator who restores after a wrong policy would otherwise lose the same bytes within seconds.

`restore --segment` appends, because checksums bind a chunk to its key and segment id. Only the start offset needed a log operation. Carrying commit times in the log would have changed the
checkpoint, lookups and repair. One transaction rewrites the time indexes afterwards instead. Setting the retention policy ends the import, which refuses delayed requests without new state.

## First copy, following and promotion

A full copy keeps a cursor over the extent rows, and takes new pins every 15 minutes. The previous attempt's unpublished version is then the base of the diff, which is safe while the latest backup is unchanged.

A follower is the ordinary backup in a loop, with ordinary checkpoint requests. A promotion is the ordinary restore with the chunk directories as its buckets, after a last catalog. The sweep must stop at that catalog,
or it takes the new cluster's chunks for garbage (`UNSAFE_SWEEP_AFTER_PROMOTION`).

## Measurements

The [manual](../../docs/backup.md#performance) has the figures. The targets were 1 GB/s on 4 cores, and an append p99 at most 10% higher. Neither is shown. The emulator took about as much CPU as the command on the same cores, and
five of the six latency runs were invalid by the benchmark's own rule, because the emulator could not follow its profile. The baseline alone varied by 30%.

Single runs over 8 GB, at load averages of 35 to 40: 0.97 GB/s by default, 1.12 under the flight recorder, 1.18 with Netty's pooled allocator, and 1.44 with `-XX:TieredStopAtLevel=1`. That option halved the user time, so
compilation dominates a run of this length. None of them was adopted on one noisy run. The profile has the two CRC32C passes at 20% of the Java samples, and the zeroing of buffers at 6%.

On an idle machine at c89ac7a3, with 4 cores for the command alone and latency in both stores, first backups reached 0.58 to 0.81 GB/s on only 1.4 to 1.7 cores. So CPU time was a wrong guess for the limit. We infer that it is
the 1 GiB of buffers: a 64 MB chunk takes about a second to read and write at the emulator's 90 MB/s a connection. By the profile, such a chunk is held for about 1.25 s: 0.3 s for its GETs, 0.1 s for
the verification and 0.8 s for its PUT. That gives 0.86 GB/s for each GiB, close to the best run. The budget is now 2 GiB, and 64 containers are in progress instead of 16. Neither change has been measured on an idle machine.

A promotion took 15 s for 8 containers of 20,000 chunks, on 4 overloaded cores: 9 s to start, 3 s to reserve the containers, and 1.2 s to commit them. It reads no extent row, so the number of chunks should not matter.
The nodes served after 77 s, most of it the starts of JVMs without the AOT cache. A first backup of those 154,079 small chunks took 186 s.

## After a repair

Every repair, and each `resolve` and `release`, began a generation. That copied the container three times, and one repaired container made the replica unpromotable.

| Option | Verdict |
|---|---|
| Copy the other generations into one directory at the promotion | It copies data, and can meet the late DELETE of a prune |
| A directory for each container in the promoted store | A permanent mapping of keys in every node and tool |
| The backup continues unless the previous one marks a key that returns | Unsound. A repair drops all marks, and a second one can then reference such a key |
| **The repair states the version that it continues** | It knows whether it references a chunk outside the proved version. If it does not, a dropped key stays dropped, which is all that a generation needs |

The row names the version and not only the history, because a repair cannot see the loss of the last few journal records, and a backup may have had them.

A restored cluster listed its lost+found without the chunks. They are now copied beside the damaged ones, since they need not be intact, and may be dropped as live chunks while they stay listed.
Copying them was not enough: the restored store lacks the epoch records that prove their offsets, so `repair adopt` made an empty segment. An entry with the reason `NO_SEGMENT` is now that proof.

## Packs that remained after a benchmark

Two runs of `fleet-slice` beside repeated full backups ended with 151 and 308 packs that "remain after compaction". The last backup had outlasted the load, so its pin was in force during the check.
On real processes, 4 packs stayed after `compact` and `collect` under a slow backup, and were gone 4 s after it without a further command. `BackupTest` and the simulation now require that.

## A sweep beside a follower

Some attempt is always pending beside a follower, so the sweep never ran. It now keeps the unreferenced chunks of each page with the attempts of that moment, and deletes those that are still unreferenced
once a backup supersedes these attempts. The model's sweep has the same two steps.

## Not built

Two former entries are built: a [promotion across generations](backup-protection.md#promotion), and a [replacement that survives a late DELETE](../bugs/bug-repository-damage-spoils-later-backups.md).
