/* One epoch's log on three buckets, any of which are lost and retired while its owner may run. A retired bucket accepts no
 * PUT, and reports every slot as absent. The next epoch must have each acknowledged slot, or report a lost end of the log.
 * Each MUTANT_* flag removes one rule of docs/buckets.md, and must violate the assertion:
 *   MUTANT_RETIRED_BUCKET_VOTES   a takeover counts the answers of retired buckets
 *   MUTANT_LOST_TAIL_UNREPORTED   a repair trusts the end of the log in the last surviving bucket
 * Code: owner is EpochLog; successor is EpochRecovery, or else SurvivingLog and SurvivingSlots. */

#define LOG_WRITES 2
#define ABSENT 0
#define DATA 1
#define SEAL 2
#define COPY(s, b) copies[(s) * 3 + (b)]
#define COUNT(s, v) ((COPY(s, 0) == v) + (COPY(s, 1) == v) + (COPY(s, 2) == v))
#define RETIRED_COUNT (retired[0] + retired[1] + retired[2])

byte copies[(LOG_WRITES + 1) * 3];
bool retired[3];
byte acknowledged_count;
byte log_end;
bool loss_reported;

proctype owner() {
  byte b;
  do
  :: atomic { acknowledged_count < LOG_WRITES -> select(b : 0 .. 2);
       if :: !retired[b] && COPY(acknowledged_count, b) == ABSENT -> COPY(acknowledged_count, b) = DATA :: else fi;
       if :: COUNT(acknowledged_count, DATA) >= 2 -> acknowledged_count++ :: else fi; b = 0 }
  :: break
  od
}

proctype successor() {
  byte b, omitted;
  bool written;
  for (b : 0 .. 2) { if :: retired[b] = true :: skip fi }
  do
  :: written = false;
     select(omitted : 0 .. 2);
#ifndef MUTANT_RETIRED_BUCKET_VOTES
     /* A repair waits for every surviving bucket. */
     if :: RETIRED_COUNT > 0 -> omitted = 3 :: else fi;
#endif
     for (b : 0 .. 2) {
       atomic {
         if
         :: b != omitted && !retired[b] && COPY(log_end, b) == DATA -> written = true
         :: b != omitted && !retired[b] && COPY(log_end, b) == ABSENT && RETIRED_COUNT < 2 -> COPY(log_end, b) = SEAL
         :: else
         fi
       }
     }
     if :: written -> log_end++ :: else -> break fi
  od;
#ifndef MUTANT_LOST_TAIL_UNREPORTED
  loss_reported = RETIRED_COUNT >= 2
#endif
}

init {
  atomic { run owner(); run successor() }
  _nr_pr == 1;
  assert(acknowledged_count <= log_end || loss_reported)
}
