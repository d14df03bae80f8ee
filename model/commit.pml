/* Fence leases, write sets and the witness together, for one epoch on one or three log buckets. Any process may pause for any
 * time, a log PUT may take effect repeatedly and at any time, and a contender may miss another bucket in each round. The owner
 * may propose any write set at any time, which covers every policy.
 *
 * Time is one fact: a lease whose probe started before a contender's wait has expired when that wait ends; lease_timing.pml
 * has explicit clocks. Three reductions keep only the schedule in which the owner acknowledges most: it probes continuously,
 * all fences of a round appear at its end, and a seal that may be lost is lost at once.
 *
 * FAULTS is a sum of the FAULT_* bits; by default, a run has one of the tolerated sets in init. model/fault-matrix checks all sets,
 * also with SERIAL_PROTOCOL, which has no leases and no write sets.
 * NO_WRITE_SETS is the current owner; contenders still meet the write sets of earlier versions. Each mutant flag removes one rule of docs/takeover.md.
 * Code: owner is EpochLog and FenceLease; contender is EpochRecovery and LogSequence. */

#define FAULT_CLOCK 1               /* no clock of the owner advances, so no lease expires */
#define FAULT_BUCKET 2              /* log bucket 0 loses any object at any time; the only log bucket loses only its fence */
#define FAULT_SEALS 4               /* any seal is lost, or replaced by a create of the owner */
#define FAULT_CONTENT 8             /* the create of a seal replaces the owner's content */
#define FAULT_JOURNAL_FENCE 16      /* the journal's fence is lost at any time */
#define FAULT_LAST_RECORD 32        /* the last journal record is lost, once */
#define FAULT_WITNESS_OUTAGE 64     /* the owner's requests to the witness fail, or the witness is emptied */
#define FAULT_NO_REVOCATION 128     /* the contender does not reach the owner's witness, and the owner notices nothing */
#define FAULT_WITNESS_REWIND 256    /* the witness loses the last slot, but no journal record before the last */
#define HAS_FAULT(fault) ((faults & (fault)) != 0)

#define ABSENT 0
#define DATA 1
#define SEAL 255
#define RECORD_COUNT 2
#define STORED_SEAL (HAS_FAULT(FAULT_SEALS) -> ABSENT : SEAL)
#define BIT(b) (1 << (b))
#define HAS(set, b) (((set) >> (b)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define JOURNAL 3                   /* the index of the journal's fence; the lower indexes are log buckets */
#define FENCES_OF(set) (all_buckets == 1 -> (set) | BIT(JOURNAL) : (set))

/* A journal version holds the committed log offset, 0 or 1, and the write set. */
#define VERSION(offset, set) ((offset) << 3 | (set))
#define OFFSET(version) ((version) >> 3)
#define WRITE_SET(version) ((version) & 7)
#define IS_RECORD(index) (journal[index] != ABSENT && journal[index] != SEAL)
#ifdef UNSAFE_WRITE_SET_WITHOUT_WITNESS
#define REQUIRED_SET(version) WRITE_SET(version)
#else
#define REQUIRED_SET(version) (in_proposal_session -> WRITE_SET(version) : all_buckets)
#endif
#define COVERS(version, set) (OFFSET(version) == 1 || (FENCES_OF(REQUIRED_SET(version)) & ~(set)) == 0)

#if defined(MUTANT_TWO_COPIES_UNCONFIRMED)
#define IS_CONFIRMED(set) (SIZE(set) >= 2)
#elif defined(UNSAFE_WRITE_SET_SHRINKS_BEFORE_RECORD)
#define IS_CONFIRMED(set) COVERS((pending_version -> WRITE_SET(pending_version) : committed_version), set)
#elif defined(UNSAFE_WRITE_SET_GROWS_AFTER_RECORD)
#define IS_CONFIRMED(set) COVERS(committed_version, set)
#else
#define IS_CONFIRMED(set) (COVERS(committed_version, set) && (!pending_version || COVERS(pending_version, set)))
#endif

short faults;
byte all_buckets;

/* The store. Only slot 0 of the log is written. */
byte copies[3], journal[RECORD_COUNT + 2], fences;
bit claimed, inherits_slot;

bit witness_has_claim = 1, witness_has_slot, witness_revoked;

/* The owner. Each byte is a set of fences. */
byte leases;                        /* those with an unexpired probe that found no fence */
byte written;                       /* those that guard a successful PUT */
byte probed;                        /* those that a probe after that PUT has not found */
byte stored;                        /* those in probed, or with a lease at the PUT's response */
bit acked;
bit in_proposal_session;            /* the witness has not failed since the latest write set was proposed */

byte expiring_leases;               /* the leases that are older than the contender's wait */

inline put_copy(b) {
  d_step { !acked && HAS(all_buckets, b) && (copies[b] != SEAL || HAS_FAULT(FAULT_SEALS)) ->
    copies[b] = DATA;
    written = written | FENCES_OF(BIT(b));
    probed = probed | (~fences & FENCES_OF(BIT(b)));
#if defined(SERIAL_PROTOCOL)
    stored = probed
#elif defined(MUTANT_LEASE_NEVER_EXPIRES)
    stored = written
#else
    stored = stored | (leases & FENCES_OF(BIT(b)))
#endif
  }
}

inline acknowledge_slot() {
  acked = 1; written = 0; probed = 0; stored = 0;
  assert(!claimed || inherits_slot)
}

/* Nothing can be lost once the successor has inherited the slot. */
#define IS_SEARCH_OPEN (!claimed || !inherits_slot)

proctype owner() provided (IS_SEARCH_OPEN) {
  byte committed_version = all_buckets, pending_version, record_count, offset;
  bit record_written;
end:
  do
  :: put_copy(0)
  :: put_copy(1)
  :: put_copy(2)
  :: atomic { all_buckets == 7 && !pending_version && record_count < RECORD_COUNT ->
#ifdef UNSAFE_WRITE_SET_RECORD_OMITS_OFFSET
       offset = OFFSET(committed_version);
#else
       offset = acked || OFFSET(committed_version);
#endif
       if :: SIZE(stored) >= 2 -> offset = 1 :: skip fi;
       if
       :: pending_version = VERSION(offset, 7)
#if !defined(SERIAL_PROTOCOL) && !defined(NO_WRITE_SETS)
       :: pending_version = VERSION(offset, 3)
#ifdef FAULTS
       /* The default run omits this mirror image of the first set. */
       :: pending_version = VERSION(offset, 5)
#endif
       :: pending_version = VERSION(offset, 6)
#endif
       fi;
       offset = 0;
       in_proposal_session = in_proposal_session || WRITE_SET(committed_version) == 7 }
  :: d_step { pending_version && !record_written && (journal[record_count] == ABSENT || HAS_FAULT(FAULT_SEALS)) ->
       journal[record_count] = pending_version; record_written = 1 }
  :: d_step { record_written && !HAS(fences, JOURNAL) ->
       committed_version = pending_version; pending_version = 0; record_written = 0; record_count++ }
  :: d_step { !acked && IS_CONFIRMED(stored) && !witness_revoked -> witness_has_claim = 1; witness_has_slot = 1; acknowledge_slot() }
  /* A request to the witness has failed. */
  :: atomic { !acked && HAS_FAULT(FAULT_WITNESS_OUTAGE) -> in_proposal_session = 0;
#ifdef MUTANT_LEASE_WITHOUT_WITNESS
       if :: IS_CONFIRMED(stored) -> acknowledge_slot() :: skip fi
#else
       if :: IS_CONFIRMED(probed) -> acknowledge_slot() :: skip fi
#endif
     }
  od
}

inline choose_majority(set) {
  if
  :: all_buckets == 1 -> majority = 1
  :: ((set) & 3) == 3 -> majority = 3
  :: ((set) & 5) == 5 -> majority = 5
  :: ((set) & 6) == 6 -> majority = 6
  fi
}

#define FIRST_MEMBER (HAS(majority, 0) -> 0 : 1)
#define LAST_MEMBER (HAS(majority, 2) -> 2 : (HAS(majority, 1) -> 1 : 0))

inline create_fences() {
  fences = fences | (majority & ~fenced_buckets);
  fenced_buckets = fenced_buckets | majority;
  expiring_leases = leases & fences
}

inline await_lease_expiry() {
  d_step { leases = (HAS_FAULT(FAULT_CLOCK) -> leases : leases & ~expiring_leases); expiring_leases = 0 }
}

inline scan_journal() {
  do
  :: IS_RECORD(index) -> version = journal[index]; index++
  :: else -> break
  od;
  skip
}

inline read_slot() {
  atomic { choose_majority(all_buckets); has_content = has_content || copies[FIRST_MEMBER] == DATA }
  d_step { has_content = has_content || copies[LAST_MEMBER] == DATA; majority = 0 }
}

inline seal_copy(b) {
  if
  :: copies[b] == DATA -> has_content = 1
  :: copies[b] != DATA || HAS_FAULT(FAULT_CONTENT) -> copies[b] = STORED_SEAL
  fi
}

proctype contender() {
  byte version = all_buckets, index, majority, fenced_buckets;
  bit has_content;
  atomic {
    fences = fences | BIT(JOURNAL);
    choose_majority(all_buckets); create_fences(); majority = 0
  }
  if
  :: d_step { witness_revoked = 1; has_content = witness_has_slot }
  :: HAS_FAULT(FAULT_NO_REVOCATION)
  fi;
  do
  :: d_step { scan_journal(); majority = IS_RECORD(index + 1) }
end_damaged_journal:
     atomic { !majority ->
       if
       :: !IS_RECORD(index) || HAS_FAULT(FAULT_CONTENT) -> journal[index] = STORED_SEAL; index = 0; break
       :: IS_RECORD(index)
       fi }
  od;
  atomic {
    has_content = has_content || OFFSET(version);
    if
    :: version = WRITE_SET(version)
    /* A member is down, so the contender revokes the epoch again. */
#ifdef MUTANT_SEAL_OUTSIDE_WRITE_SET
    :: version = all_buckets
#else
    :: witness_has_claim && SIZE(version) == 2 -> witness_revoked = 1; has_content = has_content || witness_has_slot; version = all_buckets
#endif
    fi;
#ifndef UNSAFE_WRITE_SET_NOT_FENCED
    if :: SIZE(version) == 2 -> majority = version; create_fences(); majority = 0 :: else fi
#endif
  }
#ifdef MUTANT_NO_READ_AFTER_LEASE
  read_slot();
#endif
#ifndef MUTANT_SKIP_LEASE_WAIT
  await_lease_expiry();
#endif
#ifndef MUTANT_NO_READ_AFTER_LEASE
  read_slot();
#endif
  if
  :: has_content
  :: else ->
     atomic { choose_majority(version); create_fences() }
#if !defined(MUTANT_SKIP_LEASE_WAIT) && !defined(MUTANT_THIRD_BUCKET_SKIPS_LEASE_WAIT)
     await_lease_expiry();
#endif
     atomic { seal_copy(FIRST_MEMBER) }
     atomic { if :: all_buckets == 7 -> seal_copy(LAST_MEMBER) :: else fi }
  fi;
  d_step {
    claimed = 1; inherits_slot = has_content; version = 0; majority = 0; fenced_buckets = 0;
    assert(!acked || inherits_slot && (copies[0] == DATA || copies[1] == DATA || copies[2] == DATA))
  }
}

inline lose_fence(fence) {
  fences = fences & ~BIT(fence);
  leases = leases | BIT(fence);
  expiring_leases = expiring_leases & ~BIT(fence);
  probed = probed | (written & BIT(fence));
  stored = stored | probed
}

proctype store_and_witness_faults() provided (IS_SEARCH_OPEN) {
  bit record_lost;
end:
  do
  :: d_step { HAS_FAULT(FAULT_BUCKET) && all_buckets == 7 -> copies[0] = ABSENT }
  :: d_step { HAS_FAULT(FAULT_BUCKET) && HAS(fences, 0) -> lose_fence(0) }
  :: d_step { HAS_FAULT(FAULT_JOURNAL_FENCE) && HAS(fences, JOURNAL) -> lose_fence(JOURNAL) }
  :: d_step { HAS_FAULT(FAULT_LAST_RECORD) && !record_lost && (IS_RECORD(0) || IS_RECORD(1)) ->
       journal[IS_RECORD(1)] = ABSENT; record_lost = 1 }
  /* The witness loses data. That breaks the owner's connection, which ends its session. */
  :: atomic {
       if :: HAS_FAULT(FAULT_WITNESS_OUTAGE) -> witness_has_claim = 0 :: HAS_FAULT(FAULT_WITNESS_REWIND) fi;
       witness_has_slot = 0; witness_revoked = 0; in_proposal_session = 0;
#ifndef MUTANT_LEASE_SURVIVES_RECONNECTION
       leases = leases & ~fences; stored = probed
#endif
     }
  od
}

#define WITNESS_FAULTS (FAULT_WITNESS_OUTAGE | FAULT_NO_REVOCATION)

init {
  atomic {
#ifdef FAULTS
    faults = FAULTS; all_buckets = BIT(BUCKETS) - 1;
#elif defined(UNSAFE_WRITE_SET_NOT_FENCED)
    faults = FAULT_NO_REVOCATION | FAULT_CONTENT; all_buckets = 7;
#else
    if :: all_buckets = 1 :: all_buckets = 7 fi;
    if
    :: faults = WITNESS_FAULTS | FAULT_BUCKET | FAULT_SEALS
    :: faults = FAULT_NO_REVOCATION | FAULT_CONTENT
    :: all_buckets == 1 -> faults = FAULT_WITNESS_OUTAGE | FAULT_CLOCK | FAULT_SEALS
    fi;
#endif
    leases = 15;
    run owner(); run contender(); run store_and_witness_faults()
  }
}
