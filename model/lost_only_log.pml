/* An epoch's only log bucket is retired as lost. Its owner may still reach that bucket, and not know of the retirement. To a
 * successor, the bucket reports every slot as absent, and accepts no seal and no fence. The journal is in another bucket.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/buckets.md, and must violate an assertion:
 *   MUTANT_LOST_LOG_BUCKET_IS_EMPTY   a takeover takes the retired bucket for an empty log
 *   MUTANT_LOST_TAIL_UNREPORTED       a repair leaves the segments open, so that offsets are reused
 *   MUTANT_ONE_COPY_UNCONFIRMED       a commit does not read the journal's fence
 *   MUTANT_IGNORE_JOURNAL_FENCE       a journal record commits without that read, and may have replaced a seal
 * Code: owner is EpochLog, CommitProtocol and JournalWriter; successor is EpochRecovery, or else SurvivingJournal and SurvivingLog. */

#define LOG_WRITES 3

byte stored_count, acked_count;
byte recorded_count, checkpointed_count;    /* by the last stored journal record, and by the last committed one */
byte recovered_count, stored_count_at_claim;
bit journal_fenced, claimed, segments_sealed;

active proctype owner() {
end:
  do
  :: d_step { stored_count < LOG_WRITES -> stored_count++ }
#ifdef MUTANT_ONE_COPY_UNCONFIRMED
  :: d_step { acked_count < stored_count -> acked_count++ }
#else
  :: d_step { acked_count < stored_count && !journal_fenced -> acked_count++ }
#endif
  :: d_step { recorded_count == checkpointed_count && recorded_count < acked_count -> recorded_count = acked_count }
#ifdef MUTANT_IGNORE_JOURNAL_FENCE
  :: d_step { checkpointed_count < recorded_count -> checkpointed_count = recorded_count }
#else
  :: d_step { checkpointed_count < recorded_count && !journal_fenced -> checkpointed_count = recorded_count }
#endif
  od
}

active proctype successor() {
  bit is_repair = 1;
#ifdef MUTANT_LOST_LOG_BUCKET_IS_EMPTY
  if :: is_repair = 0 :: skip fi;
#endif
  journal_fenced = 1;
  recovered_count = recorded_count;
#ifndef MUTANT_LOST_TAIL_UNREPORTED
  segments_sealed = is_repair;
#endif
  d_step { claimed = 1; stored_count_at_claim = stored_count }
}

active proctype monitor() {
  d_step { claimed ->
    assert(checkpointed_count <= recovered_count);
    assert(acked_count <= recovered_count || segments_sealed);
    assert(acked_count <= stored_count_at_claim)
  }
}
