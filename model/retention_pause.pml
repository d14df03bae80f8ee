/* No truncation by retention commits after a pause has been acknowledged. No owner hears from ZooKeeper.
 * Any process may pause for any time, and a PUT may land after its owner has stopped.
 * Each MUTANT_* or UNSAFE_* flag removes one rule and must violate an assertion. */

#define OWNERS 3

bit pause_stored, acknowledged;
byte current;                   /* the owner of the latest epoch; all earlier logs are sealed */
bit in_batch[OWNERS], put_pending[OWNERS], stopped[OWNERS];

active [OWNERS] proctype owner() {
  bit paused;
end:
  do
  :: _pid <= current && !stopped[_pid] ->
#ifdef UNSAFE_READ_BEFORE_REGISTRATION
    paused = pause_stored;
    in_batch[_pid] = 1;
#else
    in_batch[_pid] = 1;
#ifndef MUTANT_RETENTION_IGNORES_STORED_PAUSE
    paused = pause_stored;
#endif
#endif
    put_pending[_pid] = !paused;
    if
    :: !put_pending[_pid] -> in_batch[_pid] = 0
    :: stopped[_pid] = 1;       /* the outcome is unknown */
#ifdef UNSAFE_UNKNOWN_OUTCOME_ENDS_BATCH
       in_batch[_pid] = 0
#endif
    fi
  od
}

inline land_put(o) {
  atomic { put_pending[o] -> put_pending[o] = 0; assert(o < current || !acknowledged) }
}

active proctype store() {
end:
  do
  :: land_put(0)
  :: land_put(1)
  :: land_put(2)
  :: atomic { current < OWNERS - 1 -> current++ }
  od
}

active proctype operator() {
  byte asked;
  pause_stored = 1;
  do
  :: select(asked : 0 .. 2);    /* the assignment may be outdated */
    if
    :: asked <= current ->
      if
#ifdef MUTANT_PAUSE_SKIPS_PENDING_TRUNCATION
      :: true ->
#else
      :: !in_batch[asked] ->
#endif
#ifdef UNSAFE_FENCED_OWNER_CONFIRMS
        acknowledged = 1
#else
        acknowledged = acknowledged || asked == current
#endif
      :: skip                   /* a timeout */
      fi
    :: else
    fi
  od
}
