/* Once a hold on a prefix is reported as set, no container removes a byte or ends a grace period, and marking never takes a byte
 * whose grace period has not ended. Each container's log is one atomic state, which fencing.pml justifies. The background jobs read
 * tables that lag behind it. A copy of an earlier release is still in the network.
 * It models StateMachine.checkNotHeld, SegmentCommand, DiscardCommand, ChangeRulesCommand, GraceSweep, MarkingBatch and RuleClient.
 * A repair can lose the hold of container 0, and an operator sets it again before the release.
 * Each MUTANT_* or UNSAFE_* flag removes one rule and must violate an assertion. */

mtype = { RETAINED, RECOVERABLE, DISCARDED };

mtype logged[2] = RETAINED, checkpointed[2] = RETAINED;
bit held[2], checkpointed_held[2], elapsed[2], reported, repaired[2];
byte version[2];

active [2] proctype container() {
  bit end_planned;
end:
  do
  :: atomic { checkpointed[_pid] = logged[_pid]; checkpointed_held[_pid] = held[_pid] }
  :: atomic { (logged[_pid] == RETAINED
#ifndef MUTANT_REMOVAL_IGNORES_HOLD
      && !held[_pid]
#endif
#ifndef MUTANT_RETENTION_IGNORES_REPAIR
      && !repaired[_pid]
#endif
      ) -> assert(!reported); logged[_pid] = RECOVERABLE }
  :: atomic { logged[_pid] == RECOVERABLE -> elapsed[_pid] = 1 }
  :: atomic { (checkpointed[_pid] == RECOVERABLE && !checkpointed_held[_pid]
#ifndef MUTANT_GRACE_ENDS_EARLY
      && elapsed[_pid]
#endif
      ) -> end_planned = 1 }
  :: atomic { (end_planned && logged[_pid] == RECOVERABLE && !repaired[_pid]
#ifndef MUTANT_GRACE_END_IGNORES_HOLD
      && !held[_pid]
#endif
      ) -> assert(!reported && elapsed[_pid]); logged[_pid] = DISCARDED }
#ifdef MUTANT_MARKER_IGNORES_GRACE
  :: atomic { checkpointed[_pid] != RETAINED -> assert(logged[_pid] == DISCARDED) }
#else
  :: atomic { checkpointed[_pid] == DISCARDED -> assert(logged[_pid] == DISCARDED) }
#endif
  od
}

inline change_rule(c, stated_version, value) {
  if
#ifndef UNSAFE_RELEASE_WITHOUT_VERSION
  :: stated_version != version[c] -> skip
  :: else ->
#else
  :: skip;
#endif
#ifdef UNSAFE_UNCHANGED_RULE_KEEPS_VERSION
    version[c] = version[c] + (held[c] != value);
#else
    version[c]++;
#endif
    held[c] = value
  fi
}

active proctype operator() {
  byte stated;
  bit confirmed[2];
  /* An earlier hold may be in force in container 0, if its release has had no reply. */
  if :: held[0] = 1 :: skip fi;
  run delayed_release();
  do
  :: !confirmed[0] -> stated = version[0]; atomic { change_rule(0, stated, 1); confirmed[0] = held[0] }
  :: !confirmed[1] -> stated = version[1]; atomic { change_rule(1, stated, 1); confirmed[1] = held[1] }
#ifdef UNSAFE_ONE_CONTAINER_CONFIRMS
  :: confirmed[0] -> break
#else
  :: confirmed[0] && confirmed[1] -> break
#endif
  od;
  reported = 1;
  atomic { held[0] = 0; checkpointed_held[0] = 0; repaired[0] = 1 };
  atomic { change_rule(0, version[0], 1) };
  repaired[0] = 0
}

proctype delayed_release() {
  atomic { change_rule(0, 0, 0) }
}
