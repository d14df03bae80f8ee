/* Confirmed claims as proof of a copied bucket. Nodes 0 and 1 use the original, which loses
 * nothing except by an accepted restore. Node 2 uses a copy, which may be refreshed from the original at any time.
 * A node joins only after the controller has read, in the original, a new object that the node created.
 * Each UNSAFE_* flag removes one rule of the server and must violate an assertion.
 * Code: the takeover is EpochSearch.readHinted; the join check and the restore count are in the server module. */

#define NODES 3
#define EPOCHS 3
#define ORIGINAL 0
#define COPY 1
#define RECORD(store, e) records[(store) * (EPOCHS + 1) + (e)]    /* the attempt id, or 0 */

typedef Claim { byte epoch, attempt_id, restore_count }
#define ASSIGN(to, from) to.epoch = from.epoch; to.attempt_id = from.attempt_id; to.restore_count = from.restore_count

byte records[2 * (EPOCHS + 1)], latest_epoch[2];
byte join_objects[2];           /* bit set of nodes */
byte restore_count;
Claim zookeeper;

active [NODES] proctype node() {
  byte store = (_pid == NODES - 1 -> COPY : ORIGINAL);
  Claim known;
#if defined(UNSAFE_JOINER_READS_OBJECT)    /* the controller creates the object, and the node reads it */
  join_objects[ORIGINAL] = join_objects[ORIGINAL] | 1 << _pid;
end_join:
  join_objects[store] >> _pid & 1;
#elif !defined(UNSAFE_NO_JOIN_CHECK_STOPS_HEALTHY_NODE) && !defined(UNSAFE_NO_JOIN_CHECK_LOSES_APPEND)
  join_objects[store] = join_objects[store] | 1 << _pid;
end_join:
  join_objects[ORIGINAL] >> _pid & 1;
#endif
end:
  do
  /* A takeover, after the node has found ZooKeeper's claim in its store. */
  :: d_step { latest_epoch[store] < EPOCHS && RECORD(store, zookeeper.epoch) == zookeeper.attempt_id ->
       latest_epoch[store]++; RECORD(store, latest_epoch[store]) = _pid + 1;
       known.epoch = latest_epoch[store]; known.attempt_id = _pid + 1; known.restore_count = restore_count;
#ifndef UNSAFE_NO_JOIN_CHECK_STOPS_HEALTHY_NODE
       assert(store == ORIGINAL)    /* otherwise it acknowledges appends that the original lacks */
#endif
     }
#ifdef UNSAFE_UNCONFIRMED_CLAIM     /* such as the attempt id of a handoff in progress */
  :: d_step { latest_epoch[store] < EPOCHS ->
       known.epoch = latest_epoch[store] + 1; known.attempt_id = _pid + 1; known.restore_count = restore_count }
#endif
  :: d_step { known.epoch > zookeeper.epoch -> ASSIGN(zookeeper, known) }
  :: d_step { ASSIGN(known, zookeeper) }
  :: atomic { RECORD(store, known.epoch) != known.attempt_id &&
#ifndef UNSAFE_POSITION_SURVIVES_RESTORE
       known.restore_count == restore_count &&
#endif
       known.epoch > 0 -> assert(store == COPY); break }    /* the node stops serving */
  od
}

active proctype operator() {
  byte e;
end:
  do
  :: d_step { for (e : 1 .. EPOCHS) { RECORD(COPY, e) = RECORD(ORIGINAL, e) }; e = 0;
       latest_epoch[COPY] = latest_epoch[ORIGINAL]; join_objects[COPY] = join_objects[ORIGINAL] }
  :: d_step { restore_count == 0 && latest_epoch[ORIGINAL] > 1 -> restore_count++; latest_epoch[ORIGINAL] = 1;
       for (e : 2 .. EPOCHS) { RECORD(ORIGINAL, e) = 0 }; e = 0; zookeeper.epoch = 0; zookeeper.attempt_id = 0 }
  od
}
