/* One epoch's log on three buckets, of which one loses any of its objects at any time, or on one bucket that loses seals.
 * The store may also lose the next epoch's record, which the other contender then creates again. Any process may pause for
 * any time, an issued PUT may land again at any time, and a contender may miss a different bucket at every slot.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/takeover.md, or adds a fault, and must violate an assertion:
 *   UNSAFE_IDENTITY_REPLACES_JOURNAL  both sides read a bucket's identity after its answer, and nothing is confirmed
 *   UNSAFE_CONFIRM_BEFORE_PUT         an earlier proof of ownership, however recent, replaces the confirmation
 *   UNSAFE_FIRST_SLOT_LOST_TOO        the store loses the next epoch's record and its journal slot 1
 * Code: owner is EpochLog and CommitProtocol; contender is EpochRecovery and LogQuorum; audit is KeyClassifier. */

#ifndef LOG_WRITES
#define LOG_WRITES 1
#endif
#define SLOTS (LOG_WRITES + 1)
#define ABSENT 0
#define DATA 1
#define SEAL 2
#define LOSSY_BUCKET 0
#define QUORUM (bucket_count / 2 + 1)
#define COPY(s, b) copies[(s) * 3 + (b)]
#define COUNT(s, v) ((COPY(s, 0) == v) + (COPY(s, 1) == v) + (COPY(s, 2) == v))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2))
#define IS_NAMED(id, s, b) ((s) == log_end[id] && named_seals[id] >> (b) & 1)
#ifdef UNSAFE_IDENTITY_REPLACES_JOURNAL
#define IS_TRUSTED(b) ((b) != LOSSY_BUCKET || has_identity)
#else
#define IS_TRUSTED(b) true
#endif

byte bucket_count;
byte copies[SLOTS * 3];
bit has_identity = 1;
bit journal_sealed;
byte journal_offset;                /* the committed log offset in the journal */
byte record, first_slot;            /* of the next epoch: ABSENT, or a contender's id */
byte log_end[3], named_seals[3];    /* the content of each contender's record */
byte successor;                     /* the contender that serves the next epoch */
byte acked;

proctype owner() {
  byte issued, confirmed_offset, s, b;
  byte stored[SLOTS];               /* bit set of the buckets that confirmed the owner's content */
end:
  do
  :: d_step { issued < LOG_WRITES -> issued++ }
  :: atomic { issued > 0 -> select(s : 0 .. issued - 1); select(b : 0 .. bucket_count - 1);
       if :: COPY(s, b) == ABSENT -> COPY(s, b) = DATA :: else fi;
       if :: COPY(s, b) == DATA && IS_TRUSTED(b) -> stored[s] = stored[s] | (1 << b) :: skip fi;
       s = 0; b = 0 }
  /* A journal record with three buckets, or a GET of the fences with one. */
  :: d_step {
#if defined(UNSAFE_CONFIRM_BEFORE_PUT)
       !journal_sealed && (bucket_count == 1 || SIZE(stored[acked]) >= QUORUM) ->
#elif defined(MUTANT_ONE_COPY_UNCONFIRMED)
       (!journal_sealed || bucket_count == 1) && SIZE(stored[acked]) >= QUORUM ->
#else
       !journal_sealed && SIZE(stored[acked]) >= QUORUM ->
#endif
       confirmed_offset = acked + 1;
       journal_offset = (bucket_count == 3 -> confirmed_offset : 0) }
#if defined(MUTANT_TWO_COPIES_UNCONFIRMED) || defined(UNSAFE_IDENTITY_REPLACES_JOURNAL)
  :: d_step { SIZE(stored[acked]) == 2 -> confirmed_offset = acked + 1 }
#endif
  :: d_step { SIZE(stored[acked]) == 3 || SIZE(stored[acked]) >= QUORUM && acked < confirmed_offset -> acked++;
       assert(!successor || acked <= log_end[successor]) }
  od
}

inline seal_copy(b) {
  d_step { IS_TRUSTED(b) ->
    if :: COPY(s, b) != DATA -> COPY(s, b) = SEAL; seals = seals | (1 << (b)) :: else fi }
}

proctype contender(byte id) {
  byte s, unreachable, seals;
  /* A slot that the journal proves is never sealed: the contender waits for a copy. */
  atomic { journal_sealed = 1; s = journal_offset; assert(successor || s == 0 || COUNT(s - 1, DATA) > 0) }
  do
  :: if
     :: bucket_count == 1 -> seal_copy(0)
     :: atomic { bucket_count == 3 -> select(unreachable : 0 .. 2) }
end_first:
        seal_copy((unreachable + 1) % 3);
end_second:
        seal_copy((unreachable + 2) % 3)
     fi;
     atomic { unreachable = 0; if :: SIZE(seals) >= QUORUM -> break :: else -> seals = 0; s++ fi }
  od;
end_claim:
  atomic { record == ABSENT -> record = id; log_end[id] = s; named_seals[id] = seals }
end_confirm:
  atomic { first_slot == ABSENT -> first_slot = id; assert(!successor && acked <= s); successor = id }
}

proctype collector() {
  byte s, b;
end:
  do
  :: atomic { successor -> select(s : 0 .. LOG_WRITES); select(b : 0 .. bucket_count - 1);
       if
       /* The marks of the successor's claim. */
       :: !IS_NAMED(successor, s, b) -> COPY(s, b) = ABSENT
       /* The audit, which knows only the stored record. */
#ifdef MUTANT_AUDIT_TRUSTS_REPLACED_RECORD
       :: record != ABSENT && !IS_NAMED(record, s, b) -> COPY(s, b) = ABSENT
#else
       :: record != ABSENT && !IS_NAMED(record, s, b) && (record == first_slot || COPY(s, b) == DATA) -> COPY(s, b) = ABSENT
#endif
       :: skip
       fi; s = 0; b = 0 }
  od
}

proctype store() {
  byte s;
end:
  do
  :: atomic { select(s : 0 .. LOG_WRITES);
       if :: bucket_count == 3 || COPY(s, LOSSY_BUCKET) == SEAL -> COPY(s, LOSSY_BUCKET) = ABSENT :: else fi; s = 0 }
  :: record = ABSENT
#ifdef UNSAFE_IDENTITY_REPLACES_JOURNAL
  :: d_step { bucket_count == 3 -> has_identity = 0 }
#endif
#ifdef UNSAFE_FIRST_SLOT_LOST_TOO
  :: first_slot = ABSENT
#endif
  od
}

init {
  atomic {
    if :: bucket_count = 1 :: bucket_count = 3 fi;
    run owner(); run contender(1); run contender(2); run collector(); run store()
  }
}
