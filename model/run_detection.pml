/* A serial owner commits slots, and the store then loses any of them. A contender that takes a lost slot for the end misses at
 * most DISTANCE committed slots of a log with one copy, or DISTANCE + 1 of a journal, none of which has survived.
 * Each MUTANT_* flag removes one rule of docs/takeover.md, and must violate the assertion.
 * Code: the owner is CommitProtocol or JournalProgress; the contender is EpochRecovery. */

#define SLOTS 12
#define DISTANCE 3

bit is_journal;
bit slots[SLOTS + DISTANCE + 1];
bit markers[SLOTS / DISTANCE + 2];
byte recorded_offset;               /* the committed log offset in the journal */
byte committed_offset;

init {
  byte n, end_offset;
  bit damaged;
  if :: is_journal = 1 :: skip fi;
  do
  :: !is_journal -> recorded_offset = committed_offset
  :: is_journal && committed_offset % DISTANCE == 0 -> markers[committed_offset / DISTANCE] = 1
  /* A record is written beside its marker, and commits after it. */
  :: is_journal && committed_offset < SLOTS -> slots[committed_offset] = 1
  :: committed_offset < SLOTS &&
#ifndef MUTANT_LOG_IGNORES_RECORDED_OFFSET
     (is_journal || committed_offset < recorded_offset + DISTANCE) &&
#endif
#ifndef MUTANT_SKIP_PROGRESS_MARKERS
     (!is_journal || markers[committed_offset / DISTANCE]) &&
#endif
     true -> slots[committed_offset] = 1; committed_offset++
  :: break
  od;

  for (n : 0 .. SLOTS - 1) { if :: slots[n] = 0 :: skip fi }

  atomic {
    do :: slots[end_offset] -> end_offset++ :: else -> break od;
    damaged = end_offset < recorded_offset || markers[(end_offset + 1) / DISTANCE + 1];
    for (n : end_offset .. end_offset + DISTANCE) { damaged = damaged || slots[n] }
    assert(damaged || committed_offset - end_offset <= DISTANCE + is_journal)
  }
}
