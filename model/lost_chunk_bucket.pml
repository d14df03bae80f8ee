/* The chunk bucket of an epoch's journal is emptied, denies PUTs, and is retired as lost, while its owner may run. To a
 * successor it reports every slot as absent, and accepts no seal and no fence. The log is in that bucket or in another.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/buckets.md, and must violate an assertion:
 *   MUTANT_LOST_JOURNAL_BUCKET_IS_EMPTY   a takeover takes the retired bucket for an empty journal
 *   MUTANT_LOST_JOURNAL_UNREPORTED        a repair does so, and suspends no segment
 *   UNSAFE_LOST_BUCKET_ACCEPTS_PUTS       the operator has not denied PUTs
 * Code: owner is EpochLog and JournalWriter; successor is EpochRecovery, or else SurvivingJournal and SurvivingLog. */

#define LOG_WRITES 3

byte stored_count, acked_count, collected_count, recovered_count, stored_count_at_claim;
bit shares_bucket, denies_puts, log_fenced, claimed, segments_sealed;

proctype owner() {
end:
  do
  :: d_step { stored_count < LOG_WRITES && !(shares_bucket && denies_puts) -> stored_count++ }
  :: d_step { acked_count < stored_count && !log_fenced -> acked_count++ }
  :: d_step { collected_count < acked_count && !denies_puts -> collected_count = acked_count }
  od
}

init {
  bit is_repair = 1;
  if :: shares_bucket = 1 :: skip fi;
  run owner();
#ifndef UNSAFE_LOST_BUCKET_ACCEPTS_PUTS
  denies_puts = 1;
#endif
#ifdef MUTANT_LOST_JOURNAL_BUCKET_IS_EMPTY
  if :: is_repair = 0 :: skip fi;
#endif
  log_fenced = !shares_bucket;
  /* The chunks of each checkpoint may have been in the lost bucket. A repair copies any number that survive there. */
  recovered_count = (shares_bucket || collected_count == stored_count -> 0 : stored_count);
  do
  :: d_step { is_repair && recovered_count < stored_count -> recovered_count++ }
  :: true -> break
  od;
  skip;
#ifndef MUTANT_LOST_JOURNAL_UNREPORTED
  segments_sealed = is_repair;
#endif
  d_step { claimed = 1; stored_count_at_claim = stored_count }
}

active proctype monitor() {
  d_step { claimed ->
    assert(acked_count <= recovered_count || segments_sealed);
    assert(acked_count <= stored_count_at_claim)
  }
}
