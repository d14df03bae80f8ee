/* fencing.pml extended with inherited log ranges, journal seal-ahead, prefetch, handoff and audit.
 * Each MUTANT_* flag selects one misreading of docs/takeover.md and must violate an assertion.
 * Code: owner adds GroupCommit and KeyClassifier; contender is EpochRecovery.seal and Takeover.claim. */
#ifndef EPOCHS
#define EPOCHS 1
#endif
#ifndef LOG_WRITES
#define LOG_WRITES 3
#endif
#ifndef CONTENDERS
#define CONTENDERS 2
#endif
#define SLOTS (LOG_WRITES + 1)
#define ABSENT 0
#define DATA 1
#define SEAL 99
#define LOG(e, s) log[(e) * SLOTS + (s)]
#define JOURNAL(e, s) journal[(e) * SLOTS + (s)]
#define RECORD(start, released) (16 + 8 * (released) + (start))
#define CAN_WRITE_JOURNAL (journal_next < LOG_WRITES && JOURNAL(e, journal_next) == ABSENT)
byte log[EPOCHS * SLOTS], journal[EPOCHS * SLOTS];
byte latest_epoch, log_end[EPOCHS], journal_end[EPOCHS], acked[EPOCHS];
byte live_start[EPOCHS]; /* Ghost variable: log start of each epoch in the latest epoch's durable state. */

inline delete_log(epoch, slot) {
  assert(slot < live_start[epoch] || (latest_epoch > epoch && slot >= log_end[epoch]));
  LOG(epoch, slot) = ABSENT
}
proctype owner(byte e; byte inherited_start) {
  byte issued, log_start, journal_next, s; bool released, seal_marked;
end:
  do
  :: d_step { issued < LOG_WRITES -> issued++ }
  :: atomic { issued > 0 -> select(s : 0 .. issued - 1);
       if :: LOG(e, s) == ABSENT -> LOG(e, s) = DATA :: else fi; s = 0 }
  :: d_step { acked[e] < issued && LOG(e, acked[e]) == DATA -> acked[e]++;
       assert(latest_epoch == e || acked[e] <= log_end[e]) }
#ifdef MUTANT_DUPLICATE_CONFIRMED_BY_404
  :: d_step { acked[e] < issued && latest_epoch == e -> acked[e]++ }
#endif
  :: d_step { (log_start < acked[e] || (e > 0 && !released)) && CAN_WRITE_JOURNAL ->
       released = (e > 0); log_start = acked[e];
       JOURNAL(e, journal_next) = RECORD(log_start, released); journal_next++;
       if :: e > 0 -> inherited_start = log_end[e - 1] :: else fi;
       if :: latest_epoch == e -> live_start[e] = log_start;
             if :: e > 0 -> live_start[e - 1] = inherited_start :: else fi
          :: else fi }
  :: atomic { log_start > 0 -> select(s : 0 .. log_start - 1); delete_log(e, s); s = 0 }
  :: atomic { inherited_start > 0 -> select(s : 0 .. inherited_start - 1); delete_log(e - 1, s); s = 0 }
  /* A planned handoff: the owner seals its lowest uncommitted slots, in either order (Takeover.sealOwnEpoch). */
  :: d_step { LOG(e, acked[e]) == ABSENT -> LOG(e, acked[e]) = SEAL }
  :: d_step { JOURNAL(e, journal_next) == ABSENT -> JOURNAL(e, journal_next) = SEAL }
#ifdef MUTANT_AUDIT_OWN_SEAL
  :: d_step { JOURNAL(e, LOG_WRITES - 1) == SEAL && !seal_marked && CAN_WRITE_JOURNAL ->
       JOURNAL(e, journal_next) = RECORD(log_start, released); journal_next++; seal_marked = true }
  :: d_step { seal_marked -> JOURNAL(e, LOG_WRITES - 1) = ABSENT }
#endif
  /* The final epoch checkpoints its inherited ranges. */
  :: d_step { latest_epoch == EPOCHS && live_start[e] < log_end[e] -> live_start[e] = log_end[e] }
  /* Collection and audit by any later epoch. */
  :: atomic { latest_epoch > e -> select(s : 0 .. LOG_WRITES);
       if
       :: s < live_start[e] || s > log_end[e] -> delete_log(e, s)
       :: s != journal_end[e] -> JOURNAL(e, s) = ABSENT
#ifdef MUTANT_AUDIT_KEEPS_LOWEST_SEAL
       :: s > 0 && LOG(e, s) == SEAL && LOG(e, s - 1) == SEAL -> LOG(e, s) = ABSENT
#endif
       :: skip
       fi; s = 0 }
  od
}
byte first_inherited_start;
proctype contender() {
  byte e, j, s, start, prefetch_end; bool released;
  e = latest_epoch;
  if :: e == EPOCHS -> goto done :: else fi;
#ifdef MUTANT_PREFETCHED_LOG_END
  s = live_start[e];
  do :: d_step { LOG(e, s) == DATA -> s++ } :: LOG(e, s) != DATA -> break od;
  prefetch_end = s;
#endif
  if :: d_step { JOURNAL(e, LOG_WRITES - 1) == ABSENT -> JOURNAL(e, LOG_WRITES - 1) = SEAL } :: skip fi;
  do
  :: atomic { JOURNAL(e, j) == ABSENT || JOURNAL(e, j) == SEAL -> JOURNAL(e, j) = SEAL; break }
#ifdef MUTANT_JOURNAL_ASSUMED_DENSE
  :: atomic { JOURNAL(e, j) == ABSENT && JOURNAL(e, LOG_WRITES - 1) == SEAL -> j = LOG_WRITES - 1; break }
#endif
  :: d_step { JOURNAL(e, j) != ABSENT && JOURNAL(e, j) != SEAL ->
       start = JOURNAL(e, j) & 7; released = (JOURNAL(e, j) >> 3) & 1; j++ }
  od;
#ifdef MUTANT_PREFETCHED_LOG_END
  s = prefetch_end;
#else
  s = start;
#endif
  if :: d_step { LOG(e, LOG_WRITES) == ABSENT -> LOG(e, LOG_WRITES) = SEAL } :: skip fi;
  do
  :: d_step { LOG(e, s) == DATA -> s++ }
  :: atomic { LOG(e, s) != DATA -> LOG(e, s) = SEAL; break }
  od;
  atomic {
    if
    :: latest_epoch == e ->
       log_end[e] = s; journal_end[e] = j; latest_epoch++; live_start[e] = start;
       assert(acked[e] <= s);
       j = start; do :: j < s -> assert(LOG(e, j) == DATA); j++ :: else -> break od;
       if
       :: e > 0 -> live_start[e - 1] = (released -> log_end[e - 1] : first_inherited_start);
          j = live_start[e - 1];
          do :: j < log_end[e - 1] -> assert(LOG(e - 1, j) == DATA); j++ :: else -> break od
       :: else -> first_inherited_start = start
       fi;
       if :: latest_epoch < EPOCHS -> run owner(latest_epoch, start) :: else fi
    :: else
    fi;
    e = 0; j = 0; s = 0; start = 0; released = 0; prefetch_end = 0
  }
done:
  skip
}
init { byte i; atomic { run owner(0, 0); for (i : 1 .. CONTENDERS) { run contender() } } }
