/* Epoch records in one bucket, and the log in another. The store is restored once, each bucket from a copy of its own
 * age. Another cluster or a repair, which has no committed position, may claim an epoch in a store whose buckets agree.
 * The restore is never accepted; histories.pml has the import.
 * Each MUTANT_* flag removes one rule of docs/store-identity.md and must violate an assertion.
 * Code: Takeover.claim, SupersededEpoch and EpochListing. */

#define EPOCHS 4
#define SLOTS 2
#define CHUNK(e, n) chunks[(e) * SLOTS + (n)]

typedef Record { byte attempt_id, previous_log_end }

Record records[EPOCHS + 2];
byte chunks[(EPOCHS + 1) * SLOTS];      /* the attempt id of the writer, or 0 */
byte latest, claim_count;
byte owner_epoch, owner_end;            /* owner_epoch is 0 while nobody serves */
byte position_epoch, position_id, position_end;
bit restored, position_lost;

#define LOG_END(e) (CHUNK(e, 0) == 0 -> 0 : (CHUNK(e, 1) == 0 -> 1 : 2))
#define HAS_KEY(e) (CHUNK(e, 0) + CHUNK(e, 1) > 0)
#define LISTED (HAS_KEY(4) -> 4 : (HAS_KEY(3) -> 3 : (HAS_KEY(2) -> 2 : HAS_KEY(1))))

#ifdef MUTANT_IGNORE_SUPERSEDED_POSITION
#define RECORDED_END SLOTS
#else
#define RECORDED_END records[position_epoch + 1].previous_log_end
#endif
#define MAY_CLAIM (position_epoch == 0 -> LISTED <= latest : \
  (records[position_epoch].attempt_id == position_id && \
   position_end <= (position_epoch == latest -> LOG_END(latest) : RECORDED_END)))

inline create_record() {
  records[latest + 1].previous_log_end = LOG_END(latest);
  for (n : 1 .. records[latest + 1].previous_log_end) {
    assert(CHUNK(latest, n - 1) == records[latest].attempt_id)      /* no discarded chunk is replayed */
  };
  n = 0; latest++; claim_count++;
  records[latest].attempt_id = claim_count
}

active proctype cluster() {
  byte n, e;
end:
  do
  :: d_step { latest < EPOCHS && MAY_CLAIM ->
       create_record(); assert(!position_lost); owner_epoch = latest; owner_end = 0 }
  :: d_step { latest < EPOCHS && LISTED <= latest -> create_record(); owner_epoch = 0 }    /* without a position */
  :: d_step { owner_epoch > 0 && owner_end < SLOTS && CHUNK(owner_epoch, owner_end) == 0 ->
       CHUNK(owner_epoch, owner_end) = records[owner_epoch].attempt_id; owner_end++;
       if :: position_epoch != owner_epoch -> position_end = 0 :: else fi;
       position_epoch = owner_epoch; position_id = records[owner_epoch].attempt_id }
  :: d_step { owner_epoch > 0 && position_epoch == owner_epoch -> position_end = owner_end }
  :: atomic { !restored -> restored = 1; owner_epoch = 0;
       select(e : 0 .. latest);
       do
       :: latest > e -> records[latest].attempt_id = 0; records[latest].previous_log_end = 0; latest--
       :: else -> break
       od;
       /* A copy of the log lacks any chunks that the restored records do not inherit. */
       for (n : latest * SLOTS .. (EPOCHS + 1) * SLOTS - 1) { if :: chunks[n] = 0 :: skip fi };
       position_lost = position_epoch > latest || (position_epoch == latest && position_end > LOG_END(latest));
       n = 0; e = 0 }
  od
}
