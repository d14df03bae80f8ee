# What a prune keeps, and who may add to a repository

Prunes and followers chose by count and age, so they could remove the only copy of bytes. No option below was timed; the choices follow from the cases that each misses.

## The only copy

- **Never drop the latest backup without damage.** Rejected: after `repair`, the next backup has no damaged chunk, only lost extents, and the intact copy would go just when it is needed.
- **Compare a backup with the next one that stays.** Chosen. The common case reads three manifests and the rules of each container. Extents are scanned only across a repair, and segments only
  for a backup that precedes a hold. A follower compares each backup once, and then leaves it to `backup prune`.

The guard only shrinks a prune's selection. `model/backup.pml` already allows any selection, so no rule of deletion has changed.

## Readers

A field in the catalog would make the commands of format 8 refuse the repository after a killed reader. A marker alone has a race: the prune lists, the reader starts, the prune drops.
The marker is therefore followed by an unchanged catalog, which fails the prune's create. It needs a timeout, since nothing distinguishes an abandoned restore from an interrupted one.

## Test clusters

A restored test cluster and a restored replacement have the same objects. Whether the original still runs cannot be proved from another network, so the operator must state it.
The check reads the store's history records, and needs no new field.

## Promotion

Listing the repository for its highest epoch takes one request for each 1,000 chunks, and misses the uploads of a paused follower. A marker before the registration has neither problem.

Copying only the repaired container back to the old generation would be faster than copying all others to the new one. But its history may reference a key again that a prune is still deleting there.
The new generation has no such key of the other containers, unless an interrupted `--take-over` from another store has uploaded one and the DELETE of its sweep arrives after the promotion.
