/* A log commit replaces the ownership probe of one read. The log has one bucket or three.
 * Any process may pause for any time, and the owner may start another attempt of any PUT at any time.
 * Any number of contenders seal any slot, and the successor collects every copy except the seals of the end slot.
 * Each MUTANT_* or UNSAFE_* flag removes one rule and must violate an assertion. */

#define LOG_WRITES 2
#define SLOTS (LOG_WRITES + 1)
#define ABSENT 0
#define DATA 1
#define SEAL 2
#define QUORUM (bucket_count / 2 + 1)
#define COPY(s, b) copies[(s) * 3 + (b)]
#define COUNT(s, v) ((COPY(s, 0) == v) + (COPY(s, 1) == v) + (COPY(s, 2) == v))
#define HAS_QUORUM(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2) >= QUORUM)
#define EACH_BUCKET(action, s) :: action(s, 0) :: action(s, 1) :: action(s, 2)
#define EACH_COPY(action) EACH_BUCKET(action, 0) EACH_BUCKET(action, 1) EACH_BUCKET(action, 2)

/* started_before[s] is the bit set of the buckets to which a PUT of slot s began before the read arrived. */
#if defined(MUTANT_ISSUED_SLOT_CONFIRMS)          /* the successful attempts began after the read, the first did not */
#define CONFIRMS(s) (s < acked && HAS_QUORUM(confirmed_after[s]))
#elif defined(UNSAFE_FIRST_ATTEMPT_PER_BUCKET)    /* the first attempts to the two confirming buckets began after it */
#define CONFIRMS(s) (s < acked && HAS_QUORUM(confirmed[s] & ~started_before[s]))
#elif defined(MUTANT_ACK_OUT_OF_ORDER)
#define CONFIRMS(s) (HAS_QUORUM(confirmed[s]) && started_before[s] == 0)
#elif defined(UNSAFE_ONE_COPY_CONFIRMS)
#define CONFIRMS(s) (s <= acked && confirmed[s] != 0 && started_before[s] == 0)
#else
#define CONFIRMS(s) (s < acked && started_before[s] == 0)
#endif

byte bucket_count;
byte copies[SLOTS * 3];
byte log_start, log_end;
bit journal_sealed, claimed;

/* An attempt begins, may land, and may be answered. The owner's own bytes mean success. */
inline put_copy(s, b) {
  atomic { s < issued && b < bucket_count ->
#ifdef UNSAFE_FIRST_ATTEMPT_PER_BUCKET
    started_before[s] = started_before[s] | (!read_arrived << b);
#else
    started_before[s] = started_before[s] | !read_arrived;    /* one bit suffices */
#endif
    if :: COPY(s, b) == ABSENT -> COPY(s, b) = DATA :: skip fi;
    if
    :: COPY(s, b) == DATA -> confirmed[s] = confirmed[s] | (1 << b);
#ifdef MUTANT_ISSUED_SLOT_CONFIRMS
       confirmed_after[s] = confirmed_after[s] | (read_arrived << b)
#endif
    :: skip
    fi }
}

proctype owner() {
  byte issued, acked, slot;
  byte started_before[SLOTS], confirmed[SLOTS], confirmed_after[SLOTS];
  bit stopping, read_arrived;
end:
  do
  EACH_COPY(put_copy)
  :: d_step { !stopping && issued < LOG_WRITES -> issued++ }
  :: d_step { HAS_QUORUM(confirmed[acked]) -> acked++ }
  :: d_step { !journal_sealed && !stopping -> log_start = acked }
  /* A handoff, with or without seals. */
#ifdef UNSAFE_HANDOFF_CLAIM_BEFORE_COMMIT
  :: d_step { !claimed && COUNT(issued, SEAL) >= QUORUM -> stopping = 1; claimed = 1; log_end = issued }
#else
  :: d_step { !claimed && acked == issued -> stopping = 1; claimed = 1; log_end = issued }
#endif
  /* The read arrives after the claim, when the successor may have acknowledged an append. Nothing may confirm it. */
  :: d_step { claimed && !read_arrived -> read_arrived = 1 }
  :: d_step { read_arrived -> for (slot : 0 .. LOG_WRITES - 1) { assert(!CONFIRMS(slot)) }; slot = 0 }
  od
}

inline seal_copy(s, b) { d_step { b < bucket_count && COPY(s, b) == ABSENT -> COPY(s, b) = SEAL } }

proctype contenders() {
  byte slot;
  journal_sealed = 1;
end:
  do
  EACH_COPY(seal_copy)
  /* Live copies are immutable until the claim, so this step covers every order in which a contender can read them. */
  :: atomic { !claimed -> slot = log_start;
       do
       :: COUNT(slot, DATA) > 0 -> slot++
       :: COUNT(slot, SEAL) >= QUORUM -> claimed = 1; log_end = slot; break
       :: break
       od; slot = 0 }
  od
}

inline delete_copy(s, b) {
  d_step { COPY(s, b) != ABSENT && (s < log_start || claimed && (s != log_end || COPY(s, b) == DATA)) ->
    COPY(s, b) = ABSENT }
}

proctype collector() { end: do EACH_COPY(delete_copy) od }

init { atomic { if :: bucket_count = 1 :: bucket_count = 3 fi; run owner(); run contenders(); run collector() } }
