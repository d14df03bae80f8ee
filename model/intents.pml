/* One chunk of epoch 0: intent, late PUT, publication, mark, audit, and one atomic takeover.
 * Auditors and collectors of both epochs run indefinitely.
 * Each MUTANT_* flag removes one rule of docs/garbage-collection.md and must violate an assertion.
 * Code: owner is Publisher, collector is Collector, auditor is OrphanScanner with KeyClassifier, contender is Takeover. */
mtype = { NONE, INTENT, REFERENCED, MARKED };
mtype durable[2] = NONE;
byte latest_epoch; bool sealed, exists, put_issued, put_confirmed, memtable_mark[2];
#define CAN_COMMIT(e) (latest_epoch == e && (e == 1 || !sealed))
active [2] proctype owner() {
  byte e = _pid;
end_start: latest_epoch >= e;
end: do
  :: d_step { e == 0 && CAN_COMMIT(e) && !put_issued -> durable[0] = INTENT; put_issued = true }
  :: d_step { e == 0 && put_issued -> exists = true }
  :: d_step { e == 0 && exists -> put_confirmed = true }
  :: d_step { CAN_COMMIT(e) && durable[e] == INTENT && put_confirmed -> durable[e] = REFERENCED }
  :: d_step { CAN_COMMIT(e) && durable[e] == INTENT -> durable[e] = MARKED }
  :: d_step { durable[e] == REFERENCED -> memtable_mark[e] = true }
  :: d_step { CAN_COMMIT(e) && memtable_mark[e] -> durable[e] = MARKED; memtable_mark[e] = false }
  od
}
active [2] proctype collector() {
  byte e = _pid - 2; bool delete_issued;
end_start: latest_epoch >= e;
end: do
  :: d_step { durable[e] == MARKED -> delete_issued = true }
#ifdef MUTANT_COLLECT_FROM_MEMTABLE
  :: d_step { memtable_mark[e] -> delete_issued = true }
#endif
  :: d_step { delete_issued -> exists = false }
  :: d_step { CAN_COMMIT(e) && durable[e] == MARKED && delete_issued -> durable[e] = NONE }
  od
}
active [2] proctype auditor() {
  byte e = _pid - 4; bool live, marked;
end_start: latest_epoch >= e;
end: do
  :: exists ->
#ifdef MUTANT_AUDIT_TWO_READS
     live = (durable[e] == REFERENCED); live = (live || durable[e] == INTENT);
#else
     live = (durable[e] == REFERENCED || durable[e] == INTENT);
#endif
     atomic { if :: !live && CAN_COMMIT(e) -> marked = true :: else fi }
  :: d_step { marked -> exists = false }
  od
}
active proctype contender() {
  sealed = true;
  atomic { durable[1] = (durable[0] == INTENT -> MARKED : durable[0]); latest_epoch = 1 }
}
active proctype monitor() { assert(durable[latest_epoch] != REFERENCED || exists) }
