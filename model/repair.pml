/* The operator reports the record of epoch 2 as lost, although nobody has claimed that epoch and the owner of epoch 1
 * still runs. A contender may claim epoch 2 at any time. The repair builds the next history from the log that it has read.
 * The assertion: that history holds every acknowledged append, also those that are acknowledged after its commit.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/fsck.md and must violate the assertion.
 * Code: repair is Diagnosis, SurvivingJournal and SurvivingLog; owner is LogWriter; contender is Takeover. */

#define SLOTS 4
#define FREE 0
#define DATA 1
#define SEAL 2
#define CLAIM 1
#define PLACEHOLDER 2

byte log[SLOTS + 1], epoch_record, acked, repaired_end;
bit contender_acked, committed;

inline seal_log(end) {
  end = 0;
  do
  :: d_step { log[end] == DATA -> end++ }
  :: atomic { log[end] != DATA -> log[end] = SEAL; break }
  od
}

active proctype owner() {
  do
  :: d_step { acked < SLOTS && log[acked] == FREE -> log[acked] = DATA; acked++ }
  :: break
  od
}

active proctype contender() {
  byte end;
  seal_log(end);
  if
  :: atomic { epoch_record == FREE -> epoch_record = CLAIM }; contender_acked = 1
  :: skip
  fi
}

active proctype repair() {
#ifdef MUTANT_REPAIR_SKIPS_PREVIOUS_OWNER
  do :: log[repaired_end] == DATA -> repaired_end++ :: else -> break od;
#else
  seal_log(repaired_end);
#endif
  atomic { if :: epoch_record == FREE -> epoch_record = PLACEHOLDER :: else fi };
  /* After a lost race the repair continues from the contender's epoch, as in terminal_record.pml. */
#ifdef UNSAFE_REPAIR_IGNORES_CONTENDER
  committed = 1
#else
  committed = epoch_record == PLACEHOLDER
#endif
}

active proctype checker() {
end: atomic { committed && (acked > repaired_end || contender_acked) -> assert(false) }
}
