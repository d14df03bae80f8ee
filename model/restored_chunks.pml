/* A segment has two offsets. Chunks 0 and 1 are their packs, and chunk 2 is the output of a compaction. The metadata and each
 * chunk are backed up at any time. After the restore, the audit, the collector, takeovers, a repair of another object and
 * the loss of all rows occur in any order. Then no offset below the restored length has lost its last copy, and a repair
 * does not extend the segment beyond that length.
 *   MUTANT_AUDIT_DELETES_RESTORED_CHUNKS   the audit marks an unreferenced chunk from before the restore
 *   MUTANT_COLLECT_RESTORED_MARKS          the collector deletes the chunks that the restored metadata marks
 *   MUTANT_COLLECT_WITHOUT_EPOCH_RECORD    it deletes them while the skipped epoch's record is unreadable
 *   MUTANT_COLLECT_RESTORED_JOURNAL        the takeover marks the restored journal, which has the intents
 *   MUTANT_RESERVATION_MARKS_JOURNAL       so does a repair before the acceptance, although a stored chunk has no intent
 *   UNSAFE_SLOTS_BEFORE_QUARANTINE         the collector removes the marks of the restored slots first
 *   UNSAFE_REPAIR_MARKS_RESTORED_CHUNKS    a repair marks an unreferenced chunk from before the restore
 * Not modelled: later compactions, a release of the quarantine, and DiscardedChunks.isRetained.
 * Code: OrphanScanner, Collector, SlotInspector, EpochRecord.withKeptJournal, Disposal and DiscardedChunks. */

#define BIT(index) (1 << (index))
#define OFFSETS(chunks) (((chunks) & 3) | (((chunks) & BIT(2)) -> compacted_offsets : 0))
#define UNREFERENCED (stored & ~(referenced | marked | quarantined))

/* Bit sets of chunks. */
byte stored, referenced, marked, quarantined, intents, unpublished;
byte backup_stored, backup_referenced, backup_marked, backup_intents, backup_unpublished;
/* Bit sets of offsets. */
byte compacted_offsets, restored_offsets;
bool has_journal = true, has_rows = true, has_slot_marks = true;

inline publish_chunk(index, inputs) {
  d_step { intents = intents | BIT(index); unpublished = BIT(index) };
  stored = stored | BIT(index);
  d_step { unpublished = 0; marked = inputs; referenced = (referenced & ~marked) | BIT(index) }
}

proctype original_owner() {
  publish_chunk(0, 0);
  if :: publish_chunk(1, 0) :: skip fi;
  compacted_offsets = referenced;
  publish_chunk(2, referenced);
  stored = stored & ~marked;
  marked = 0
}

proctype back_up_chunk(byte index) {
  backup_stored = backup_stored | (stored & BIT(index))
}

proctype back_up_metadata() {
  d_step { backup_referenced = referenced; backup_marked = marked; backup_intents = intents; backup_unpublished = unpublished }
}

proctype collector() {
  bool found_restore, is_record_unread;
  byte batch;
  do
  :: batch = marked;
     if
     :: has_slot_marks -> found_restore = true; is_record_unread = false
     :: has_slot_marks && !found_restore -> is_record_unread = true
     :: !has_slot_marks -> is_record_unread = false
     fi;
#ifdef UNSAFE_SLOTS_BEFORE_QUARANTINE
     has_slot_marks = is_record_unread;
#endif
     if
     :: found_restore = false /* A takeover interrupts the batch. */
     :: skip;
#ifndef MUTANT_COLLECT_RESTORED_MARKS
        if
        :: found_restore -> d_step { quarantined = quarantined | marked; marked = 0 }; batch = marked
        :: else
        fi;
#endif
#ifndef MUTANT_COLLECT_WITHOUT_EPOCH_RECORD
        batch = (is_record_unread -> 0 : batch);
#endif
        stored = stored & ~batch;
#ifdef MUTANT_COLLECT_RESTORED_JOURNAL
        has_journal = has_journal && is_record_unread;
#endif
        d_step { marked = marked & ~batch; has_slot_marks = is_record_unread }
     fi
  :: break
  od
}

proctype audit() {
#ifdef MUTANT_AUDIT_DELETES_RESTORED_CHUNKS
  marked = marked | (has_rows -> UNREFERENCED : 0)
#else
  quarantined = quarantined | (has_rows -> UNREFERENCED : 0)
#endif
}

proctype repair_other_object() {
#ifdef UNSAFE_REPAIR_MARKS_RESTORED_CHUNKS
  marked = marked | (has_rows -> UNREFERENCED : 0)
#else
  quarantined = quarantined | (has_rows -> UNREFERENCED : 0)
#endif
}

proctype lose_rows() {
  if :: d_step { has_rows = false; referenced = 0; marked = 0; quarantined = 0 } :: skip fi
}

init {
  byte live_chunks;
  atomic { run original_owner(); run back_up_metadata(); run back_up_chunk(0); run back_up_chunk(1); run back_up_chunk(2) }
  _nr_pr == 1;
  atomic {
    stored = backup_stored; referenced = backup_referenced; marked = backup_marked; intents = backup_intents;
    restored_offsets = OFFSETS(referenced);
    if
#ifdef MUTANT_RESERVATION_MARKS_JOURNAL
    :: has_journal = false
#else
    :: has_journal = (stored & ~intents) != 0 /* A repair's reservation precedes the acceptance. */
#endif
    :: skip
    fi;
    run collector(); run audit(); run repair_other_object(); run lose_rows()
  }
  _nr_pr == 1;
  assert((restored_offsets & OFFSETS(backup_stored) & ~OFFSETS(stored)) == 0);
  if
  :: has_rows -> live_chunks = referenced
  :: !has_rows && has_journal -> live_chunks = stored & intents & ~backup_unpublished
  :: else -> live_chunks = stored & ~backup_unpublished /* The next epoch record marks a pending intent. */
  fi;
  assert((OFFSETS(live_chunks) & ~restored_offsets) == 0)
}
