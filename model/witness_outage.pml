/* An owner commits slots of a log with one copy while the witness comes and goes, and crashes. The store loses one object.
 * The assertions: a contender recovers every acknowledged slot or reports damage, and reports none unless a log chunk is lost.
 * Code: owner is EpochLog.isLossUndetectable; contender is EpochRecovery. witness.pml covers fences and rollbacks. */

#define LOG_WRITES 3

bit log[LOG_WRITES + 1];

/* Whether the journal has a record that the slots below this index are committed. */
bit journal[LOG_WRITES + 1];

byte witness_offset, acked;
bit crashed, chunk_lost;

active proctype owner() {
  byte end_offset;
end:
  do
  :: d_step { !crashed && end_offset < LOG_WRITES -> log[end_offset] = 1; end_offset++ }
end_witness:
     if
     :: d_step { !crashed -> witness_offset = end_offset }
     :: !crashed ->
#ifndef MUTANT_FALLBACK_WITHOUT_JOURNAL
end_journal:
        d_step { !crashed -> journal[end_offset] = 1 }
#else
        skip
#endif
     fi;
end_acknowledgement:
     d_step { !crashed -> acked = end_offset }
  od
}

active proctype store_fault() {
  byte index;
  select(index : 0 .. LOG_WRITES);
end:
  if
  :: d_step { log[index] -> log[index] = 0; chunk_lost = 1 }
  :: d_step { journal[index] -> journal[index] = 0 }
  fi
}

active proctype contender() {
  byte index, log_end, required_offset;
  crashed = 1;
  required_offset = witness_offset;
  for (index : 1 .. LOG_WRITES) {
    if :: journal[index] && index > required_offset -> required_offset = index :: else fi
  }
  do :: log[log_end] -> log_end++ :: !log[log_end] -> break od;
  assert(log_end < required_offset || acked <= log_end);
  assert(log_end >= required_offset || chunk_lost)
}
