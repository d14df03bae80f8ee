# Surviving the loss of one journal object

## Problem

Deleting the last journal record just after its log was collected, and killing the owner, left a segment of 100,000 bytes with 5,000. The successor
took the free slot for the end, found the pack's intent pending, and deleted the only copy. No object showed that the record had existed.

## Options

| Rule | Spin | Cost |
|---|---|---|
| The owner reads a record back before it collects, and one seal ends the journal | Needs three further corrections, and still fails if the seal is lost | A GET for each record |
| Marks wait for the next record, and one seal ends the journal | Fails (`MUTANT_SKIP_SECOND_SEAL`): with the seal lost, a paused owner commits two records | Up to one PUT for each collection |
| Marks wait for the next record, and two seals end the journal | Passes, 570,954 states | The same, and one more parallel PUT and permanent object for each takeover |

The last was chosen. It adds no round trip to a takeover.

## Details

- The collector applies the delay, not the journal writer. An empty record after every record would double the journal's PUTs, and most records
  mark nothing.
- A collector that wrote an empty record before each batch would fill the journal while deletions fail. It compares the marks with those that
  it has already confirmed.
- Marks are not the only thing that depended on the last record: log chunks with a suspect commit time depend on the record that opens their
  interval. That record is now followed by another as well.
- Evidence from a hint tolerates one missing journal record, since stopping a container for a harmless loss would be a fault of its own.
- A contender's first log seal now states that all slots below it were written, as an owner's always did. Its journal seals do not, for the same reason.
- The first version of the evidence refused any hint whose epoch record was absent. That would have stopped a container for ever over an old
  record that recovery does not need. An absent record now matters only if no later one exists; another attempt id always matters.
- The search for the latest epoch stopped below a lost old record. It now continues above it.

## Wrong guesses

- To pass a corrupt slot that recovery does not need, the search first treated it as neither content nor a bound. It then probed that slot for
  ever. The simulation found the loop; the slot now bounds the search, which continues if content lies above it.
- Losses at random times did not expose a collector that acts on the last record in 177 seeds. With a loss directly after some deletions, seed 28 did.

## Left open

A lost epoch record can still be created again by a paused contender. Closing that needs the attempt id in journal slot 1, committed before the
first answer, and a log window of one slot until then. That delays the first appends of every takeover, and was not built.
