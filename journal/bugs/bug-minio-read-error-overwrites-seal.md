# A disk read error of MinIO let a fenced owner acknowledge

**Found by** an independent model tester of recorded histories, on MinIO 2025-01-20 on one server.

**Symptom.** One `EIO` while MinIO reads the metadata of a seal makes it accept a PUT with `If-None-Match: *`, and replace the seal. A paused
owner then acknowledged appends that its successor lacked.

**Cause.** MinIO treats that failed read as an absent key. The response equals that for a free key, and a later GET returns the owner's own bytes.
A simulated store showed what still failed after [the fix for a lost seal](bug-lost-log-seal.md):

| Replaced | Result |
|---|---|
| The only log seal, or one of two | Safe |
| Both log seals in three buckets, or one while another bucket is lost | A lost append |
| A log seal, with a replaced or lost journal seal | A lost append |
| Both journal seals | The fenced owner deleted its successor's live log |
| By the contender's seal: a slot that committed after the contender's scan | A lost append |

**Fix and cost.** [Fences](bug-lost-log-seal-and-journal-slot.md). The owner sends no PUT to one, so it cannot replace it. The contender reads each end after
its fence, so it sends no seal to a committed slot.

**Not covered.** A second claimant that replaces both an epoch record and its journal slot 1 has the effect of [their loss](bug-two-owners-after-two-losses.md).
If one of three log buckets also loses its fence during the takeover, two seals can replace the owner's copies. The contender has revoked the epoch in the witness and in [its peers](../decisions/witness-peers.md) by then,
so the owner has not acknowledged them (`sealsReplaceNoCommittedCopyAfterTheLossOfTheFences`), unless it reaches neither.

**Test.** `SealOverwriteTest`, of which 11 of the first 17 cases failed before the fix.
