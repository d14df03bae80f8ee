# A review of the losses that were claimed to have no fix

A model tester, which wrote none of the arguments, reviewed e891dd9d. O and P numbers refer to its lists of known bugs and promises. Since then, [the third fix of O1](bug-late-witness-hides-lost-chunk.md), [the report of O4](bug-restore-discards-epoch-silently.md) and [another fix of O6](bug-lease-outlasts-unrevoked-fence.md) have been built; the others are left to try.

By reading only: no fix below is built, modelled or measured. The proofs are in `journal/decisions/witness.md`, "What remains".
Most of them assume that only the store, ZooKeeper and the one owner hold state, and that the node must serve when it cannot tell two histories apart.
Peers exist, and no promise requires serving in the second case.

| Bug | Verdict | What remains after the fix |
|---|---|---|
| O1 | **Refuted** for a late or unreachable ZooKeeper | The store and every witness lose the commit together |
| O2 | **Refuted** as a silent loss, at the cost of P50 or P73; partly without that cost | A rollback of the store and all witnesses together |
| O3 | **Stands** as stated, but the single copy is a choice | All copies are destroyed |
| O4 | The loss **stands**; "fsck reports nothing" is **refuted** | The missing bytes |
| O5 | **Refuted** unless ZooKeeper loses its data and the peers are gone too | That case |
| O6 | **Refuted** | Nothing beyond O5 |
| O8 | **Refuted** in both halves | An operator who confirms wrongly |

## O1: a late ZooKeeper switches the witness off

The 0.5 s is a constant (`OutageDetector.RESPONSE_TIMEOUT_TICKS`), not part of the proof. It is also worse than "late": `previousBatchFailed` keeps the
fallback on until a batch is timely, so under a steady 0.6 s no commit waits at all, although every write succeeds.

1. **Small.** Fall back only when the session is disconnected or a batch has failed; while it is connected, wait. A slow ZooKeeper then costs latency, and a hung one a
   single stall of about 4 s (the client's read timeout), within P20. P149's "0.5 s" changes; P58 holds.
2. **Complete for outages.** During a fallback, commit only after another node has the position in memory: one RPC for each batch to the node's monitors, which
   already receive positions in heartbeats. A contender merges the positions of the reachable members, and each holder writes them to ZooKeeper at its reconnection.
   The proof's "store, ZooKeeper and nodes are identical" is then false. A single-node cluster, or a crash of all nodes during the outage, remains.
3. **Without a peer.** During a fallback, treat each slot as `needsConfirmation` (`EpochLog.confirmSlots`). The loss of a last log chunk then needs the loss of the journal record too.
   It costs one PUT of latency, only during the outage, and does not cover a rollback.

## O2: an outdated store with an empty ZooKeeper

The proof says that the node "must serve in history 1". That is P50, a choice. An empty ZooKeeper over a store whose last stop was not graceful is itself detectable:
require `cluster accept-restore` there, or start a new history automatically. The automatic form stays available, and turns reused offsets into `HISTORY_DIVERGED`; it changes every
segment id after a loss of ZooKeeper and all nodes, so it should be a setting. It does not help with an equally old ZooKeeper, or a snapshot of a gracefully stopped store.
Without that cost: (a) the first node on a moved store writes a `moved-to` record in the source if it answers, which closes the source; (b) formats 1 to 3 without an owner record always need acceptance;
(c) an optional file of positions on each node's disk is a third witness, which survives a rollback of the store and ZooKeeper.

## O3: the only copy is destroyed

True by definition. But three log buckets protect a byte only until its checkpoint, about 15 s. A setting that writes packs, segment chunks and tables to two chunk buckets
would make the loss of one object or bucket harmless, at twice the storage. The journal rejects that for cost, which is not an impossibility.

## O4: another tool's copy of a running store

No import can return bytes that were not copied. The proof does not cover the report: an import knows whether the copy has the record of a graceful stop, and
should otherwise store "copied while running, may lack acknowledged appends", which `fsck` prints until an operator clears it. The loss can also be avoided: a command `pin hold` that
stops collection for the duration of the copy makes every object that existed at its start copyable, and the import can prove completeness against the pinned version.

## O5: a paused node after lost seals and fences

"In which it must acknowledge" is P58, which needs only that owners serve while *ZooKeeper* is down. A node that cannot reach ZooKeeper can still ask its peers.
Before a fallback, and every 0.5 s during it, require an answer "I know no later epoch of these containers" from a majority of the last known members; a contender sends its revocation to such a majority.
No clock is needed if each batch asks, and item 2 of O1 is the same RPC. A node that reaches neither ZooKeeper nor a majority stops acknowledging, which weakens P58 for that case only.
O5 is also wider than stated: a suspension that stops both clocks needs no fault of ZooKeeper (run: `finds/core-suspended-owner-bypasses-healthy-witness.md`, with its own fix).
Cheaper and partial: after any session loss, probe `epoch/E(e+1)` beside the fences, so that a third object must be lost.

## O6: fence leases

The claim "inherent in a commit of one round trip" concerns the store, but every leased commit already waits for the witness, which a revocation stops without a clock.
The gap is that `repair` and imports revoke nothing, and that a contender continues when its revocation fails (`NodeWitness.writeRevocation`, `isRecorded=false`).
(a) Let `repair` and imports revoke when they are given ZooKeeper's address, and require it or `--all-nodes-stopped`; let an import create seals.
(b) Let a contender whose revocation is unrecorded wait for it, if the epoch has leases. (c) Offer `fence-leases: off`; duration 0 is already in the format, and restores the earlier safety for one GET for each commit.
A lease already ends with the witness's session, so a loss of ZooKeeper's data is covered.

## O8: a test cluster on a snapshot at the original's URI

First half: the added buckets are shared, so they can tell the histories apart. Write the ensemble's id in each added bucket's owner record. A cluster with another or an empty ZooKeeper then needs
`--take-over` instead of 5 s of silence, at the cost of one command after a loss of ZooKeeper. Without that cost, and also for a copied ZooKeeper: a node compares the highest epoch and
log slot in each added bucket with its format bucket, since an object of an epoch that the format bucket lacks proves a snapshot; this misses only an original that wrote nothing since.
Second half: the proof compares the snapshot with one container's lost tail. A node that finds *any* container behind the witness can refuse to become the bootstrap node, and to replace members, until the former members answer or an operator confirms.
That makes a power loss of all nodes together with a lost tail wait for an operator, who must repair that container anyway. A snapshot that is current for every container has lost nothing yet.
