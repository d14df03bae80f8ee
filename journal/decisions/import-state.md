# The stored state of an import

**Problem.** An import was open while its segment had retention version 1. Ordinary segments have that version too, and any caller could raise it.

**Decision.** The row states whether an import is open, and whether it is exclusive. Released clients state no token after `BeginImport`, and finish with a plain `SetRetention`,
so their imports are shared. `BeginImport` with the creation token opens a row of format 8 that has version 1 and no limits.

| Option | Result |
|---|---|
| One open state, which any `SetRetention` ends | `segment retention --prefix` still ends an interrupted restore |
| A method `FinishImport` | Nodes of format 8 lack it. They ignore a field of `SetRetention`, and finish as before |
| A token in each append | Not needed: both commands already derive their writer id and the token from one UUID |
| A new error reason | Released clients and the Kafka listener already treat `SEGMENT_SUSPENDED` as a final refusal |
| A hold during a recovery | It outlasts a killed command, and blocks other segments of the name. A renewal expires |
| A lease in the owner's memory | A takeover loses it |
| Never restoring a policy | It would change restores in which nothing has expired |

These options were compared by reading, and only the chosen ones were built.

**Wrong guesses.** That every node of format 8 states the retention version, from which a client could infer an open import. The released one states 0, so the client still asks it with an empty batch.
 That `segment recover` can refuse every name with several segments. Kafka's test restores a topic and a group, deletes them again, and expects their last state.
