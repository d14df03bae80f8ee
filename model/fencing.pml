/* One container on a create-once store: pipelined log, journal, takeover, deletion.
 * Any process may pause for any time, and an issued PUT may land again at any time.
 * Each MUTANT_* flag removes one rule of docs/takeover.md and must violate an assertion.
 * Code: owner is EpochLog, JournalWriter and Collector; contender is Takeover with SlotSealer. */

#ifndef EPOCHS
#define EPOCHS 2        /* epochs that write; one more can be created */
#endif
#ifndef LOG_WRITES
#define LOG_WRITES 2
#endif
#define CONTENDERS 2
#define SLOTS (LOG_WRITES + 1)
#define ABSENT 0
#define DATA 1
#define SEAL 9
#define LOG(e, s) log[(e) * SLOTS + (s)]
#define JOURNAL(e, s) journal[(e) * SLOTS + (s)]    /* ABSENT, SEAL or the new log start */

byte log[EPOCHS * SLOTS];
byte journal[EPOCHS * SLOTS];
byte latest_epoch;              /* epoch records are dense and permanent */
byte log_end[EPOCHS];           /* seal positions, stored in the next epoch record */
byte journal_end[EPOCHS];
byte acked[EPOCHS];

proctype owner(byte e) {
  byte issued, log_start, journal_next, s;
end:
  do
  :: d_step { issued < LOG_WRITES -> issued++ }
  :: atomic { issued > 0 -> select(s : 0 .. issued - 1);
       if :: LOG(e, s) == ABSENT -> LOG(e, s) = DATA :: else fi; s = 0 }
#ifdef MUTANT_ACK_OUT_OF_ORDER
  :: d_step { issued > 0 && LOG(e, issued - 1) == DATA -> acked[e] = issued;
       assert(latest_epoch == e || acked[e] <= log_end[e]) }
#endif
  :: d_step { acked[e] < issued && LOG(e, acked[e]) == DATA -> acked[e]++;
       assert(latest_epoch == e || acked[e] <= log_end[e]) }
  :: d_step { log_start < acked[e] && JOURNAL(e, journal_next) == ABSENT ->
       JOURNAL(e, journal_next) = acked[e]; log_start = acked[e]; journal_next++ }
  :: atomic { log_start > 0 -> select(s : 0 .. log_start - 1); LOG(e, s) = ABSENT; s = 0 }
#ifdef MUTANT_DELETE_BEFORE_MARK
  :: d_step { acked[e] > 0 -> LOG(e, acked[e] - 1) = ABSENT }
#endif
  /* A later epoch collects everything of epoch e except its two seals. */
  :: atomic { latest_epoch > e -> select(s : 0 .. LOG_WRITES);
       if
       :: s != log_end[e] -> LOG(e, s) = ABSENT
       :: s != journal_end[e] -> JOURNAL(e, s) = ABSENT
#ifdef MUTANT_DELETE_SEAL
       :: LOG(e, s) = ABSENT
#endif
       :: skip
       fi; s = 0 }
  od
}

proctype contender() {
  byte e, j, s;
  e = latest_epoch;
  if :: e == EPOCHS -> goto done :: else fi;
  do
  :: atomic { JOURNAL(e, j) == ABSENT || JOURNAL(e, j) == SEAL ->
#ifndef MUTANT_SKIP_JOURNAL_SEAL
       JOURNAL(e, j) = SEAL;
#endif
       break }
  :: d_step { JOURNAL(e, j) != ABSENT && JOURNAL(e, j) != SEAL -> s = JOURNAL(e, j); j++ }
  od;
  /* Optionally seal ahead of a live writer. */
  if :: d_step { LOG(e, LOG_WRITES) == ABSENT -> LOG(e, LOG_WRITES) = SEAL } :: skip fi;
  do
  :: d_step { LOG(e, s) == DATA -> s++ }
  :: atomic { LOG(e, s) != DATA ->
#ifndef MUTANT_SKIP_LOG_SEAL
       LOG(e, s) = SEAL;
#endif
       break }
  od;
  atomic {
    if
    :: latest_epoch == e ->
       log_end[e] = s; journal_end[e] = j; latest_epoch++;
       assert(acked[e] <= s);
       if :: latest_epoch < EPOCHS -> run owner(latest_epoch) :: else fi
    :: else
    fi;
    e = 0; j = 0; s = 0
  }
done:
  skip
}

init {
  byte i;
  atomic { run owner(0); for (i : 1 .. CONTENDERS) { run contender() } }
}
