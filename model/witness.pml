/* Two claimants of epoch 1 write a log of one copy, and a contender takes over. The store may lose any objects at any time.
 * The witness may be unreachable, or return to an earlier state. A repair ends the epoch without the witness.
 * The assertions:
 *   - While the store keeps its objects, no fault of the witness loses an acknowledged slot.
 *   - While the witness works, no loss of objects does: the contender reports the damage instead, one claimant serves,
 *     and a superseded one answers no read.
 *   - The contender reports damage only after the loss of a log chunk or an epoch record, or of a seal together with the fence.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/witness.md and must violate an assertion.
 * Code: claimant is EpochTransition, CommitProtocol and Witness; contender is Takeover and ContainerWitness. */

#define LOG_WRITES 2
#define FREE 0
#define SEAL 3
#define NO_END 255

/* A slot or an epoch record holds the attempt id of its writer, 1 or 2. */
byte epoch_record, log[LOG_WRITES + 1];
bit fence, next_record;

byte witness_attempt, witness_offset;
bit witness_revoked;

/* Has the bit of each attempt id whose claimant has read the current version. */
byte current_versions;

byte acked, serving_count, successor_end = NO_END;
bit content_lost, seal_lost, fence_lost, witness_may_fail, witness_failed;

#define store_failed (content_lost || seal_lost || fence_lost)
#define is_excused (store_failed && witness_failed)

inline check_acknowledgements() {
  assert(is_excused || (serving_count <= 1 && acked <= successor_end))
}

/* Sets rejected, or else permits the acknowledgement of the slots below offset. */
inline confirm_position(offset) {
  do
  :: d_step {
       current_versions = current_versions | attempt;
#ifdef MUTANT_WITNESS_ACCEPTS_SECOND_CLAIM
       rejected = witness_revoked
#else
       rejected = witness_revoked || (witness_attempt != FREE && witness_attempt != attempt)
#endif
     }
     if
     :: rejected -> break
     :: else ->
        atomic {
          if
#ifndef MUTANT_WITNESS_WRITES_UNCONDITIONALLY
          :: (current_versions & attempt) == 0 -> skip
          :: (current_versions & attempt) != 0 ->
#else
          :: true ->
#endif
             witness_attempt = attempt; witness_offset = offset; witness_revoked = 0; current_versions = 0;
             break
          fi
        }
     fi
  /* A fresh request has failed. */
  :: d_step { witness_may_fail -> witness_failed = 1 }; break
#ifdef MUTANT_FALL_BACK_AFTER_PAUSE
  /* A pause has expired the session, although the witness works. */
  :: break
#endif
  od
}

proctype claimant(byte attempt) {
  byte slot;
  bit rejected, superseded;
  atomic { if :: epoch_record == FREE -> epoch_record = attempt :: else -> goto stopped fi }
  confirm_position(0);
  if :: rejected -> goto stopped :: else fi;
  d_step { serving_count++; check_acknowledgements() }
  do
  :: slot <= LOG_WRITES - attempt ->
     atomic { if :: log[slot] == FREE -> log[slot] = attempt; slot++ :: else -> goto stopped fi }
#ifdef UNSAFE_WITNESS_BEFORE_FENCE
     confirm_position(slot);
     if :: rejected || fence -> goto stopped :: else fi;
#else
     if :: fence -> goto stopped :: else fi;
#ifdef MUTANT_ACK_BEFORE_WITNESS
     d_step { acked = (slot > acked -> slot : acked); check_acknowledgements() }
#endif
     confirm_position(slot);
     if :: rejected -> goto stopped :: else fi;
#endif
     d_step { acked = (slot > acked -> slot : acked); check_acknowledgements() }
  /* A read probes the next epoch's record, and the witness. */
  :: d_step { superseded = successor_end != NO_END; rejected = next_record }
     if :: rejected -> goto stopped :: else fi;
#ifndef MUTANT_READ_WITHOUT_WITNESS
     confirm_position(slot);
#endif
     assert(rejected || !superseded || is_excused);
     break
  od;
stopped:
  atomic { attempt = 0; slot = 0; rejected = 0; superseded = 0 }
}

proctype contender() {
  byte attempt, required_attempt, required_offset, log_end;
  bit is_repair, damaged;
end:
  d_step { epoch_record != FREE -> attempt = epoch_record }
  if :: d_step { witness_may_fail -> is_repair = 1; witness_failed = 1 } :: skip fi;
#ifdef MUTANT_IGNORE_REVOKED_POSITION
  d_step { required_attempt = witness_attempt; required_offset = witness_offset }
#endif
#ifndef UNSAFE_REVOCATION_REPLACES_FENCE
  fence = 1;
#endif
  if
  :: is_repair
  :: else ->
     d_step {
#ifndef MUTANT_SKIP_REVOCATION
       witness_revoked = 1; current_versions = 0;
#endif
#ifndef MUTANT_IGNORE_REVOKED_POSITION
       required_attempt = witness_attempt; required_offset = witness_offset
#endif
     }
  fi;
  do
  :: atomic {
       if
#ifdef UNSAFE_REVOCATION_REPLACES_FENCE
       :: log[log_end] == FREE -> break
#else
       :: log[log_end] == FREE -> log[log_end] = SEAL; break
#endif
       :: else -> log_end++
       fi
     }
  od;
  atomic {
    damaged = log_end < required_offset || (required_attempt != FREE && required_attempt != attempt);
    if :: !damaged -> successor_end = log_end; next_record = 1; check_acknowledgements() :: else fi
  }
  /* The takeover after a repair compares the witness with the end that the repair has recorded. */
  d_step {
    damaged = damaged || (is_repair && log_end < witness_offset);
    assert(!damaged || content_lost || (seal_lost && fence_lost))
  }
}

inline lose_slot(slot) {
  d_step {
    log[slot] != FREE ->
    if :: log[slot] == SEAL -> seal_lost = 1 :: else -> content_lost = 1 fi;
    log[slot] = FREE
  }
}

proctype store_faults() {
end:
  do
  :: d_step { epoch_record != FREE -> epoch_record = FREE; content_lost = 1 }
  :: d_step { fence -> fence = 0; fence_lost = 1 }
  :: d_step { next_record -> next_record = 0; content_lost = 1 }
  :: lose_slot(0)
  :: lose_slot(1)
  :: lose_slot(2)
  od
}

/* ZooKeeper is emptied, or restored from a backup, so that a version may repeat. */
proctype witness_rollback() {
end:
  atomic {
    witness_attempt != FREE || witness_revoked;
    if
    :: witness_attempt = FREE; witness_offset = 0
    :: witness_offset > 0 -> witness_offset--
    :: skip
    fi;
    witness_revoked = 0; witness_failed = 1;
    if :: current_versions = 3 :: current_versions = 0 fi
  }
}

init {
  /* A second claimant needs a lost epoch record, so with a failing witness too it would be outside the assertions. */
  atomic {
    if :: run claimant(2) :: witness_may_fail = 1; run witness_rollback() fi;
    run claimant(1); run contender(); run store_faults()
  }
}
