/* One journal slot, and one log slot on one or three buckets. Any create may replace an existing object. The store may lose
 * all seals, and one fence: that of one of three log buckets, or either of an epoch with one log copy.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/takeover.md, or adds a fault, and must violate an assertion:
 *   UNSAFE_SCAN_BEFORE_FENCE   the contender reads the log's end before it creates the fences
 *   UNSAFE_SEAL_IN_UNFENCED_BUCKET   the contender seals in another majority than it has fenced
 *   UNSAFE_PROBE_NEXT_EPOCH    the owner reads the next epoch's record instead of a fence
 *   UNSAFE_TWO_FENCES_LOST     the store loses a second fence
 *   UNSAFE_LOST_FENCE_AND_REPLACED_COPIES   one of three log buckets loses its fence, and seals then replace two copies
 * Code: owner is EpochLog, CommitProtocol and JournalWriter; contender is EpochRecovery. */

#define ABSENT 0
#define DATA 1
#define SEAL 2
#define JOURNAL 3                   /* the lower indexes are the log's copies */
#define STORED_COPY_COUNT (stored[0] + stored[1] + stored[2])
#define IS_ASKED(i) ((i) < bucket_count && (bucket_count == 1 || (i) != unreachable))

#if defined(UNSAFE_PROBE_NEXT_EPOCH)
#define IS_FENCED(i) claimed
#elif defined(MUTANT_IGNORE_LOG_FENCE)
#define IS_FENCED(i) (fences[i] && ((i) == JOURNAL || bucket_count == 1))
#elif defined(MUTANT_IGNORE_JOURNAL_FENCE)
#define IS_FENCED(i) (fences[i] && ((i) != JOURNAL || bucket_count == 1))
#else
#define IS_FENCED(i) fences[i]
#endif

#ifdef UNSAFE_LOST_FENCE_AND_REPLACED_COPIES
#define SEAL_REPLACES_DATA true
#else
#define SEAL_REPLACES_DATA (bucket_count == 1 || !loses_fences)
#endif

byte bucket_count;
byte slots[4];
bit fences[4];
bit loses_fences, journal_fence_lost;
bit acked, record_committed;
bit claimed, inherits_chunk, inherits_record;

proctype owner() {
  bit written[4], stored[4], confirmed;
  byte i;
end:
  do
  :: atomic { select(i : 0 .. JOURNAL);
       if
       :: !written[i] && (i < bucket_count || i == JOURNAL && (bucket_count == 1 || STORED_COPY_COUNT >= 2)) ->
          slots[i] = DATA; written[i] = 1
       :: written[i] && !IS_FENCED(i) -> stored[i] = 1; record_committed = stored[JOURNAL]
       :: else
       fi; i = 0 }
  :: d_step { bucket_count == 1 && written[0] && !IS_FENCED(JOURNAL) -> confirmed = 1 }
  :: d_step { bucket_count == 1 && stored[0] && confirmed -> acked = 1 }
  :: d_step { bucket_count == 3 && (STORED_COPY_COUNT == 3 || stored[JOURNAL]) -> acked = 1 }
  od
}

inline scan_log() {
  select(unreachable : 0 .. 2);
  for (i : 0 .. 2) { inherits_chunk = inherits_chunk || IS_ASKED(i) && slots[i] == DATA }
}

proctype contender() {
  byte i, unreachable, unfenced_bucket;
#ifdef UNSAFE_SCAN_BEFORE_FENCE
  scan_log();
#endif
#ifndef MUTANT_SKIP_FENCES
  fences[JOURNAL] = 1;
  select(unreachable : 0 .. 2);
  for (i : 0 .. 2) { fences[i] = IS_ASKED(i) }
  unfenced_bucket = (bucket_count == 1 -> JOURNAL : unreachable);
#endif
  inherits_record = slots[JOURNAL] == DATA;
#ifndef UNSAFE_SCAN_BEFORE_FENCE
  scan_log();
#endif
  if :: !inherits_record -> slots[JOURNAL] = SEAL :: else fi;
  select(unreachable : 0 .. 2);
  for (i : 0 .. 2) {
#if !defined(MUTANT_SKIP_FENCES) && !defined(UNSAFE_SEAL_IN_UNFENCED_BUCKET)
    fences[i] = fences[i] || IS_ASKED(i) && i == unfenced_bucket;
#endif
    atomic {
      if
      :: inherits_chunk || !IS_ASKED(i)
      :: else -> if :: slots[i] == DATA -> inherits_chunk = 1 :: slots[i] != DATA || SEAL_REPLACES_DATA -> slots[i] = SEAL fi
      fi
    }
  }
  claimed = 1
}

proctype store() {
  byte i, remaining_fence_losses = 1;
#ifdef UNSAFE_TWO_FENCES_LOST
  remaining_fence_losses++;
#endif
end:
  do
  :: atomic { select(i : 0 .. JOURNAL);
       if
       :: slots[i] == SEAL -> slots[i] = ABSENT
       :: fences[i] && loses_fences && remaining_fence_losses > 0 && (i != JOURNAL || bucket_count == 1) ->
          fences[i] = 0; remaining_fence_losses--; journal_fence_lost = journal_fence_lost || i == JOURNAL
       :: skip
       fi; i = 0 }
  :: assert(!claimed || acked <= inherits_chunk && (journal_fence_lost || record_committed <= inherits_record))
  od
}

init {
  atomic {
    if :: bucket_count = 1 :: bucket_count = 3 fi;
    if :: loses_fences = 1 :: skip fi;
    run owner(); run contender(); run store()
  }
}
