/* The old owner stops, and creates the next epoch's record without seals. The log has one bucket or three.
 * It may resume, but only before it has issued that create (ContainerLifecycle, onJournalUnreachable).
 * An ordinary contender and the target's own ordinary takeover run concurrently. Any process may pause or stop at any
 * step, any response may be lost, an issued PUT may land at any time or never, and the RPC may be delivered repeatedly.
 * Each MUTANT_* and UNSAFE_* flag removes one rule of docs/takeover.md and must violate an assertion.
 * Code: owner is EpochOwner.stopWriting and Handoff; target is Takeover.acceptGrant. */

#define LOG_WRITES 2
#define SLOTS (LOG_WRITES + 1)
#define ABSENT 0
#define DATA 1
#define SEAL 9
#define QUORUM (bucket_count / 2 + 1)
#define COPY(s, b) copies[(s) * 3 + (b)]
#define COUNT(s, v) ((COPY(s, 0) == v) + (COPY(s, 1) == v) + (COPY(s, 2) == v))
#define HAS_QUORUM(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2) >= QUORUM)
#define EACH_BUCKET(action, s) :: action(s, 0) :: action(s, 1) :: action(s, 2)
#define EACH_COPY(action) EACH_BUCKET(action, 0) EACH_BUCKET(action, 1) EACH_BUCKET(action, 2)
#define HANDOFF 1               /* the three claimants, and their attempt ids */
#define FALLBACK 2
#define CONTENDER 3

#if defined(UNSAFE_FAILED_COMMIT_INCLUDED) || defined(MUTANT_GRANT_BEFORE_LAST_COMMIT)
#define LOG_COMPLETE true
#else
#define LOG_COMPLETE (acked == issued)
#endif
#ifdef UNSAFE_JOURNAL_CONTINUES
#define STOPS_JOURNAL 0
#else
#define STOPS_JOURNAL 1
#endif
#ifdef MUTANT_GRANT_BEFORE_LAST_RECORD
#define JOURNAL_COMPLETE true
#else
#define JOURNAL_COMPLETE (log_start == issued_start)
#endif

byte bucket_count;
byte copies[SLOTS * 3];
byte journal[2];                /* ABSENT, SEAL or the new log start; the owner writes at most one record */
byte acked, log_start;
byte record_id, record_start, record_end;
byte record_author;             /* stands for the rest of the record: each claimant may choose other buckets */
byte server_count;
bit rpc_sent, attempt_open = 1;

inline create_record(author, id, start, end_slot) {
  if
  :: record_id == 0 -> record_author = author; record_id = id; record_start = start; record_end = end_slot;
     for (b : start .. end_slot - 1) { assert(COUNT(b, DATA) > 0) }; b = 0;
     assert(COUNT(end_slot, DATA) < QUORUM)    /* a read-only recovery may already have returned such a slot */
  :: else
  fi
}

inline serve_epoch(author) { server_count++; assert(server_count == 1); assert(record_author == author) }

inline put_copy(slot, content) {
  select(b : 0 .. bucket_count - 1);
  if :: COPY(slot, b) == ABSENT -> COPY(slot, b) = content :: else fi;
  if :: COPY(slot, b) == content && slot >= acked -> confirmed[slot] = confirmed[slot] | (1 << b) :: skip fi;
  b = 0
}

proctype owner() {
  byte issued, issued_start, claim_start, claim_end, s, b;
  byte confirmed[SLOTS];        /* bit set of the buckets that confirmed the owner's content */
  bit stopping, claim_issued;
end:
  do
  :: d_step { !stopping && issued < LOG_WRITES -> issued++ }
  :: atomic { issued > 0 -> select(s : 0 .. issued - 1); put_copy(s, DATA); s = 0 }
  :: d_step { acked < issued && HAS_QUORUM(confirmed[acked]) -> confirmed[acked] = 0; acked++ }
  :: d_step { !(stopping && STOPS_JOURNAL) && issued_start == 0 -> issued_start = acked }
  :: d_step { issued_start > 0 && journal[0] == ABSENT -> journal[0] = issued_start }
  :: d_step { issued_start > 0 && journal[0] == issued_start -> log_start = issued_start }

  :: stopping = 1
  :: d_step { stopping && !claim_issued -> stopping = 0 }
  :: d_step { stopping && !claim_issued && LOG_COMPLETE && (!STOPS_JOURNAL || JOURNAL_COMPLETE) ->
       claim_issued = 1; claim_start = log_start; claim_end = issued;
#ifdef MUTANT_GRANT_BEFORE_LAST_COMMIT
       claim_end = acked
#endif
     }
  :: atomic { claim_issued -> create_record(HANDOFF, HANDOFF, claim_start, claim_end) }
  :: d_step { claim_issued && record_id == HANDOFF -> rpc_sent = 1 }
#ifdef MUTANT_GRANT_UNCONFIRMED_CLAIM
  :: d_step { claim_issued && record_id != 0 -> rpc_sent = 1 }
#endif
#ifdef UNSAFE_RESUME_AFTER_TIMEOUT
  :: d_step { !rpc_sent -> stopping = 0 }
#endif
  od
}

/* The old owner deletes below log_start. The successor checkpoints, and deletes all but the seals of the end slot. */
inline delete_copy(s, b) {
  d_step { COPY(s, b) != ABSENT && (s < log_start || s < record_start || record_id != 0 && (s > record_end ||
    s == record_end && (COPY(s, b) == DATA || record_author == HANDOFF))) -> COPY(s, b) = ABSENT }
}

proctype collector() {
end:
  do
  EACH_COPY(delete_copy)
  :: d_step { record_start < record_end -> record_start = record_end }
  :: d_step { record_id != 0 -> assert(acked <= record_end); assert(log_start <= record_start) }
  od
}

proctype target() {
end:
  do
  :: d_step { rpc_sent && attempt_open -> serve_epoch(HANDOFF);
#ifndef UNSAFE_SERVE_ON_REPEATED_RPC
       attempt_open = 0
#endif
     }
#ifdef MUTANT_ACCEPT_ANY_GRANT
  :: attempt_open = 1
#else
  :: attempt_open = 0           /* a timeout or a restart */
#endif
  od
}

/* An ordinary takeover. It reaches a majority of the buckets, which may differ at every slot. */
proctype contender(byte author) {
  byte id = author, start, s, b, answer_count, seal_count;
  d_step {
    if :: journal[0] == ABSENT || journal[0] == SEAL -> journal[0] = SEAL :: else -> start = journal[0]; journal[1] = SEAL fi;
    s = start
  }
  do
  :: atomic { seal_count < QUORUM ->
       if :: answer_count == 0 -> select(b : 0 .. bucket_count - 1) :: else -> b = (b + 1) % 3 fi;
       if :: COPY(s, b) != DATA -> COPY(s, b) = SEAL; seal_count++ :: else fi;
       answer_count++;
       if
       :: answer_count == QUORUM -> answer_count = 0; b = 0; if :: seal_count < QUORUM -> s++; seal_count = 0 :: else fi
       :: else
       fi }
  :: atomic { seal_count == QUORUM ->
#ifdef UNSAFE_FALLBACK_REUSES_ATTEMPT_ID
       if :: author == FALLBACK && attempt_open -> id = HANDOFF; attempt_open = 0 :: else fi;
#endif
       create_record(author, id, start, s);
       if :: record_id == id -> serve_epoch(author) :: else fi;
       start = 0; s = 0; break }
  od
}

init {
  atomic {
    if :: bucket_count = 1 :: bucket_count = 3 fi;
    run owner(); run collector(); run target(); run contender(FALLBACK);
    if :: bucket_count == 1 -> run contender(CONTENDER) :: else fi    /* bounds the state space */
  }
}
