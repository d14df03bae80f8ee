# The audit and fsck at two years of history

## Requested audits

An audit of 5 million chunks takes 49 minutes, and the hottest container renews its epoch after 38. The cursor is now in the tables. The
harder question was what a retry means:

- **Joining the running audit** is wrong for a new caller, whose orphan may lie behind the cursor. That is now a mutant.
- **Restarting on each call** is the old failure, under moves.
- **A ticket from the server** needs two calls.
- **A token from the client** was chosen, as for creations. New callers share one queued audit. An older client has no token, so after each move it waits
  for a further audit.

An audit that ends within 5 s writes no state.

## Late orphans and the rotation

Pacing alone cannot remove a PUT that is three hours late within a day, since the rotation takes days. Listing the system chunks of every old epoch
daily would take 110,000 LISTs in the hottest container. A fourth audit of fenced epochs, after 8 hours, takes four for each epoch. The orphan lasted
12.7 hours instead of 3.4 days. A PUT that is more than 8 to 16 hours late still waits for the rotation.

The rotation's pace comes from the previous rotation's key count, or at first from the size of the tables. That guess is wrong by up to a factor of two,
so the remainder after five days is listed without pacing. With 10 million chunks, the first two rotations took 2.8 and 5.0 days. One listing does about
1,700 keys a second, so the bound of a week holds up to several hundred million keys.

## fsck

The check was bound by latency: 8 footers in flight, and then one LIST after each classification. With 64 footers and a prefetched page, a container
went from 239 to 968 objects a second in simulation, or 5.1 days for 6.8 billion objects. Payloads stay at 8, which bounds memory.

On real processes (four shared cores of an overloaded machine, with the emulator on the same ones), 16 containers reached only about 3,000 footers a
second. `fsck` used 0.2 ms of CPU for each, and the emulator 0.45 ms. The simulated rate therefore needs about three free cores, and is not confirmed. That run
read 16 KiB for each footer; a segment chunk's now takes 512 bytes. A later run of 30 s, start-up included, checked only 34,000 on the same busy machine.

Blaming the CPU was a wrong guess. The emulator serves history in 110 ms, against 26 ms in the simulation, and a command's only session could hold 354 of
the store scheduler's 472 connections. That allows 3,100 footers a second. Without that limit, 64 reads in each of 16 containers would allow 9,000, or
7,000 with the listing; both figures are computed. `fsck` now has 192 reads in each container and a connection for each, and `--max-connections` lowers that.

Alternating runs over 480,000 chunks in 16 containers (shared machine, load 53 to 80, 12 cores together with the emulator):

| Connections | Result of each run | Footers a second after warmup | With the listing, at 29,000 to 30,000 keys a second |
|---|---|---|---|
| 354 | Stopped after 22 s; only one of three had reported its first 36,900 footers | Not measured | |
| 3,072 | 48.5, 59.6 and 54.4 s, start-up included | 22,100, 15,300 and 17,300 | 12,700, 10,000 and 10,900 |

A week needs 11,250 a second for 6.8 billion objects, which one run of three reached, and 5,000 for the 3 billion that compaction now allows. An object takes
0.2 to 0.24 ms of CPU, compilation included. The command uses neither the node's carrier pool nor its JVM options, so those were left alone.

Resuming by container was not enough, because the hottest takes a day. A checkpoint holds the findings together with the position, so a resumed
report equals an uninterrupted one. The command also stopped keeping all segments for its report, which would have been 29 million.

## Three years

The first run of the hottest container failed its own check: GETs rose 5.8% between the last two thirds of year 3, against a limit of 5%. A real day is
1.4 of its scaled years, so those windows compared different ages of the daily segments. Over six years, the last two whole days differed by 0.2%. The check
now compares whole days, with the same limits.
