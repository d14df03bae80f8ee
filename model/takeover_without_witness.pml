/* An owner commits log slots while the witness works. ZooKeeper then loses its quorum, the owner crashes, and the store may lose its
 * last slots. The assertions: a contender that serves has every acknowledged slot, and it reports damage only after a loss.
 * Code: contender is NodeWitness.readPosition, which waits for the witness.
 *
 * With UNSAFE_TAKEOVER_WITHOUT_WITNESS, the contender does not wait. It reads everything else: the log, the journal, the owner's last
 * heartbeat and a ZooKeeper server of the minority. It refuses whenever one of them contradicts the log. Each remaining state is also
 * that of a run without a loss, in which the owner has committed fewer slots. So every rule that takes over from a crashed owner on an
 * intact store serves in those states too, and has the same counterexample.
 * UNSAFE_TAKEOVER_WITH_JOURNALED_COMMITS adds a journal record to each commit, which a rollback of the store defeats. */

#define LOG_WRITES 3

/* Each is the number of slots that its holder knows to be committed. */
byte log_end, journal_offset, quorum_offset, minority_offset, heartbeat_offset, acked;

bit crashed, witness_down, slots_lost;

active proctype owner() {
  byte end_offset;
end:
  do
  :: d_step { !crashed && end_offset < LOG_WRITES -> end_offset++; log_end = end_offset }
#ifdef UNSAFE_TAKEOVER_WITH_JOURNALED_COMMITS
end_journal:
     d_step { !crashed -> journal_offset = end_offset }
#endif
end_witness:
     d_step { !crashed && !witness_down -> quorum_offset = end_offset }
end_acknowledgement:
     d_step { !crashed -> acked = end_offset }
  :: d_step { !crashed && heartbeat_offset < acked -> heartbeat_offset = acked }
  :: d_step { !crashed && journal_offset < acked -> journal_offset = acked }
  od
}

active proctype zookeeper() {
  do
  :: d_step { minority_offset < quorum_offset -> minority_offset = quorum_offset }
  :: witness_down = 1; break
  od;
  witness_down = 0
}

/* The loss of the last chunk, or a rollback, which includes the journal. */
active proctype store_fault() {
end:
  if
  :: d_step { crashed && log_end > 0 -> log_end--; slots_lost = 1 }
  :: d_step {
       crashed && log_end > 0 -> log_end--; slots_lost = 1;
       if :: journal_offset > log_end -> journal_offset = log_end :: else fi
     }
  fi
}

active proctype contender() {
  bit is_damaged;
  crashed = 1;
  atomic {
    if
    :: !witness_down -> is_damaged = quorum_offset > log_end || journal_offset > log_end
#if defined(UNSAFE_TAKEOVER_WITHOUT_WITNESS) || defined(UNSAFE_TAKEOVER_WITH_JOURNALED_COMMITS)
    :: witness_down -> is_damaged = journal_offset > log_end || heartbeat_offset > log_end || minority_offset > log_end
#endif
    fi;
    assert(is_damaged || acked <= log_end);
    assert(!is_damaged || slots_lost)
  }
}
