/* The store loses an epoch record and its journal slot 1 while a second claimant is paused before its create of the record.
 * The first owner may have appended, checkpointed, collected and handed the container over. All keys are in one bucket.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/takeover.md, or adds a fault, and must violate the assertion:
 *   MUTANT_SERVE_USED_EPOCH     the second claimant reads no other key of its epoch
 *   UNSAFE_OMIT_NEXT_RECORD     it does not read the next epoch's record
 *   UNSAFE_IDLE_FIRST_OWNER     the first owner has written nothing else at the time of the losses
 *   UNSAFE_COLLECTION_BETWEEN_READS   the reads of a slow round are not repeated in order
 * Code: second_claimant is Takeover.verifyEpochUnused; first_owner is EpochOwner, Handoff and the successor's Collector. */

bit claim = 1;                  /* the record and journal slot 1 */
bit first_log_slot, second_journal_slot, next_record;
bit acked;

active proctype first_owner() {
  first_log_slot = 1;
  acked = 1;
  second_journal_slot = 1;      /* precedes the checkpoint that marks the log slot */
  first_log_slot = 0;
  next_record = 1;
  second_journal_slot = 0
}

active proctype store() {
#ifndef UNSAFE_IDLE_FIRST_OWNER
  acked;
#endif
  claim = 0
}

active proctype second_claimant() {
  bit used;
  atomic { !claim -> claim = 1 }
#ifndef MUTANT_SERVE_USED_EPOCH
#if defined(UNSAFE_OMIT_NEXT_RECORD)
  used = first_log_slot || second_journal_slot;
#elif defined(UNSAFE_COLLECTION_BETWEEN_READS)
  used = next_record || second_journal_slot;
  used = used || first_log_slot;
#else
  if
  :: used = first_log_slot || second_journal_slot || next_record
  :: used = first_log_slot;     /* the repetition after a slow round */
     used = used || second_journal_slot;
     used = used || next_record
  fi;
#endif
#endif
  assert(used)
}
