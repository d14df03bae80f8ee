/* An owner has claimed epoch 1, and may crash at any time. The store then loses that epoch's record or its last log
 * chunk, and a contender takes over with whatever the owner had reported. It may also find the store intact.
 * The assertions: an append is lost only if no evidence of it remains, and an intact store is never refused.
 * second_claimant.pml covers an owner or a contender that is only paused.
 * Each MUTANT_* flag removes one rule of docs/takeover.md and must violate an assertion.
 * Code: owner is EpochOwner and Collector; contender is EpochSearch and SlotScanner. */

#define LOG_WRITES 3

bit epoch_record = 1, first_journal_slot, previous_journal = 1, log[LOG_WRITES + 1];
bit claim_reported, object_lost, crashed;
byte acked, reported_offset;

active proctype owner() {
  do
  :: d_step { acked < LOG_WRITES -> log[acked] = 1; acked++ }
  :: first_journal_slot = 1
  :: d_step { claim_reported = 1; reported_offset = acked }
  /* The epoch record is journal version 0, and marks the previous epoch's journal. */
#ifdef MUTANT_COLLECT_LAST_RECORD
  :: previous_journal = 0
#else
  :: d_step { first_journal_slot -> previous_journal = 0 }
#endif
  :: break
  od;
  if
  :: epoch_record = 0; object_lost = 1
  :: acked > 0 -> log[acked - 1] = 0; object_lost = 1
  :: skip
  fi;
  crashed = 1
}

active proctype contender() {
  byte log_end;
  bit damaged;
  crashed;
  if
  :: epoch_record ->
     do :: log[log_end] -> log_end++ :: else -> break od;
#ifndef MUTANT_IGNORE_REPORTED_OFFSET
     damaged = log_end < reported_offset
#endif
  :: else ->
     damaged = first_journal_slot || log[0];
#ifndef MUTANT_IGNORE_REPORTED_CLAIM
     damaged = damaged || claim_reported;
#endif
     /* Otherwise it recovers the previous epoch, and claims epoch 1 again. */
     assert(damaged || (previous_journal && acked == 0 && !claim_reported))
  fi;
  assert(damaged || log_end >= reported_offset);
  assert(!damaged || object_lost)
}
