/* The planned end of an epoch whose only log bucket can be lost at any time. The owner's memory has each acknowledged slot until
 * a checkpoint covers it, or the epoch ends. Checkpoints can stall for good, which is a second fault.
 * Each MUTANT_* flag removes one rule of docs/takeover.md, and must violate an assertion:
 *   MUTANT_HANDOFF_SKIPS_LAST_CHECKPOINT   only the checkpoint that precedes the stop of the log is awaited
 *   MUTANT_STALL_WAIVES_LOST_LOG           a stalled checkpoint is waived without a read of the log
 * Code: owner is HandoffCheckpoint, EpochOwner and ContainerLifecycle. */

#define LOG_WRITES 3

byte stored_count, acked_count, checkpointed_count;
bit bucket_lost, checkpoint_stalled, log_stopped, memory_freed, lost_at_waiver;

#ifdef MUTANT_STALL_WAIVES_LOST_LOG
#define IS_WAIVED (checkpoint_stalled)
#else
#define IS_WAIVED (checkpoint_stalled && !bucket_lost)
#endif

active proctype log() {
end:
  do
  :: d_step { !log_stopped && !bucket_lost && stored_count < LOG_WRITES -> stored_count++ }
  :: d_step { acked_count < stored_count -> acked_count++ }
  od
}

active proctype checkpointer() {
  byte started_count;
end:
  do
  :: d_step { !memory_freed && started_count == checkpointed_count && started_count < acked_count -> started_count = acked_count }
  :: d_step { !memory_freed && !checkpoint_stalled && checkpointed_count < started_count -> checkpointed_count = started_count }
  od
}

active proctype faults() {
end:
  do
  :: d_step { !bucket_lost -> bucket_lost = 1 }
  :: d_step { !checkpoint_stalled -> checkpoint_stalled = 1 }
  od
}

inline await_checkpoint() {
  if
  :: checkpointed_count >= required_count
  :: d_step { IS_WAIVED -> lost_at_waiver = bucket_lost }
  fi
}

active proctype owner() {
  byte required_count;
  required_count = acked_count;
end_prepare:
  await_checkpoint();
  log_stopped = 1;
  acked_count == stored_count;
#ifndef MUTANT_HANDOFF_SKIPS_LAST_CHECKPOINT
  required_count = acked_count;
end_finish:
  await_checkpoint();
#endif
  d_step {
    memory_freed = 1;
    assert(checkpointed_count == acked_count || (checkpoint_stalled && !lost_at_waiver))
  }
}
