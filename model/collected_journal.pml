/* Bucket 0 has the epoch records, and bucket 1 the journal of an epoch whose owner hands off. Each is backed up at any time.
 * After the restore of both, the audit must delete no chunk that was published before both backups.
 *   MUTANT_COLLECTED_JOURNAL_IS_EMPTY   the import does not compare an empty journal with the epoch's chunks
 * Code: CollectedJournal and CopyInspection. */

bool has_journal, has_chunk[2], handed_off;
bool journal_copied, chunk_copied[2];
bool published_before_backups = true;

proctype owners() {
  has_journal = true;
  if :: has_chunk[0] = true :: has_chunk[1] = true fi;
  handed_off = true;
  has_journal = false
}

proctype backup(bit bucket) {
  d_step {
    published_before_backups = published_before_backups && (has_chunk[0] || has_chunk[1]);
    chunk_copied[bucket] = has_chunk[bucket];
    /* The successor's record has the last version of the journal. */
    journal_copied = journal_copied || (bucket == 0 -> handed_off : has_journal)
  }
}

init {
  bool serves = true;
  atomic { run owners(); run backup(0); run backup(1) }
  _nr_pr == 1;
#ifndef MUTANT_COLLECTED_JOURNAL_IS_EMPTY
  serves = journal_copied || !(chunk_copied[0] || chunk_copied[1]);
#endif
  assert(!serves || journal_copied || !published_before_backups)
}
