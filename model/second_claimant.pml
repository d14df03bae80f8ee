/* The store loses an epoch record at any time, so that two claimants can each create it. Each chooses a log bucket.
 * A third contender takes the epoch over, and collects what it no longer needs. Any process may pause.
 * Each MUTANT_* and UNSAFE_* flag removes one rule of docs/takeover.md and must violate an assertion.
 * Code: claimant is EpochTransition; contender is EpochRecovery and JournalStateBuilder. */

#define ABSENT 0
#define SEAL 9
#define LOG_WRITES 2
#define LOG(bucket, slot) log[(bucket) * (LOG_WRITES + 1) + (slot)]

#ifdef MUTANT_FIRST_SLOT_IN_JOURNAL_BUCKET
#define FIRST_SLOT(id) first_journal_slot[chosen_bucket[id]]
#else
#define FIRST_SLOT(id) first_journal_slot[0]
#endif
#ifdef MUTANT_LOG_BEFORE_CONFIRMATION
#define WINDOW (confirmed -> LOG_WRITES : 1)
#else
#define WINDOW (confirmed -> LOG_WRITES : 0)
#endif

byte record;                    /* an attempt id, 1 or 2, which also stands for the content that its claimant writes */
byte first_journal_slot[2], log[2 * (LOG_WRITES + 1)];
byte chosen_bucket[3], acked[3], recovered[3];
bit superseded;

active [2] proctype claimant() {
  byte id = _pid + 1, issued;
  bit confirmed, stored[LOG_WRITES];
  if :: chosen_bucket[id] = 0 :: chosen_bucket[id] = 1 fi;
end_claim:
  atomic { record == ABSENT -> record = id }
end:
  do
  :: d_step { FIRST_SLOT(id) == ABSENT -> FIRST_SLOT(id) = id; confirmed = 1 }
  :: d_step { issued < WINDOW ->
       if :: LOG(chosen_bucket[id], issued) == ABSENT -> LOG(chosen_bucket[id], issued) = id; stored[issued] = 1 :: else fi;
       issued++ }
  :: d_step { confirmed && acked[id] < LOG_WRITES && stored[acked[id]] -> acked[id]++ }
  od
}

active proctype contender() {
  byte id, slot;
end_read:
  atomic { record != ABSENT -> id = record }
  d_step { if :: FIRST_SLOT(id) == ABSENT -> FIRST_SLOT(id) = SEAL :: else fi }
#ifndef MUTANT_ATTEMPT_ID_NOT_COMPARED
end_damaged:
  FIRST_SLOT(id) == SEAL || FIRST_SLOT(id) == id;
#endif
  do
  :: d_step { LOG(chosen_bucket[id], slot) != ABSENT -> recovered[LOG(chosen_bucket[id], slot)]++; slot++ }
  :: d_step { LOG(chosen_bucket[id], slot) == ABSENT -> LOG(chosen_bucket[id], slot) = SEAL }; break
  od;
  assert(recovered[1] == 0 || recovered[2] == 0);    /* a chunk depends on its writer's earlier chunks */
  superseded = 1;
  do :: slot > 0 -> slot--; LOG(chosen_bucket[id], slot) = ABSENT :: else -> break od;
#ifdef MUTANT_COLLECT_FIRST_SLOT
  if :: FIRST_SLOT(id) != SEAL -> FIRST_SLOT(id) = ABSENT :: else fi
#endif
}

active proctype store() { record = ABSENT }

active proctype monitor() { assert(!superseded || acked[1] <= recovered[1] && acked[2] <= recovered[2]) }
