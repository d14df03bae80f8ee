/* A store with one segment is copied once, and restored from that copy up to twice. Two nodes import it concurrently, and may
 * stop at any step. ZooKeeper remembers nothing. Once, the store loses a terminal record or a discarded record replaces it.
 * A random number is one that no earlier attempt has drawn.
 * The assertions: no key and no position, which is a segment id with an offset, ever has two contents; and an owner has
 * every append that was acknowledged since the last restore.
 * Each MUTANT_* flag removes one rule of docs/store-identity.md and must violate an assertion:
 *   MUTANT_PREDICTABLE_FIRST_EPOCH   a history's first epoch depends only on the restored state
 *   MUTANT_PREDICTABLE_SEGMENT_IDS   so do its segment ids
 *   MUTANT_IGNORE_HISTORY_RECORD     a search follows only terminal records
 *   MUTANT_ANY_IMPORT_SUFFICES       a history from an earlier import, which the copy contains, counts for a later one
 * Code: CopyImport, HistoryBoundary, EpochSearch and Lineage. */

#define HISTORIES 4
#define LENGTH 2
#define NOBODY 0

typedef History {
  bit committed;
  byte next, parent, length, key_prefix, segment_id   /* next is named by the terminal record, or 0 */
}
typedef Store { History histories[HISTORIES]; byte history_record, import_record, begun_imports }

Store store, copy;
byte owner[HISTORIES];
bit used_key[HISTORIES * LENGTH], used_position[HISTORIES * LENGTH];
byte attempt_count, restore_count, acknowledged_length;
bit copied, damaged;
hidden byte entry;

#define AT(h) store.histories[h]
#ifdef MUTANT_ANY_IMPORT_SUFFICES
#define HAS_BEGUN (store.begun_imports != 0)
#else
#define HAS_BEGUN (store.begun_imports & (1 << store.import_record))
#endif

inline assign(to, from) {
  for (entry : 0 .. HISTORIES - 1) {
    to.histories[entry].committed = from.histories[entry].committed; to.histories[entry].next = from.histories[entry].next;
    to.histories[entry].parent = from.histories[entry].parent; to.histories[entry].length = from.histories[entry].length;
    to.histories[entry].key_prefix = from.histories[entry].key_prefix;
    to.histories[entry].segment_id = from.histories[entry].segment_id
  };
  to.history_record = from.history_record; to.import_record = from.import_record; to.begun_imports = from.begun_imports
}

inline search(found) {
#ifdef MUTANT_IGNORE_HISTORY_RECORD
  found = 0;
#else
  found = store.history_record;
#endif
  do :: AT(found).next != 0 -> found = AT(found).next :: else -> break od
}

proctype node() {
  byte history, attempt, step, started_at;
end:
  do
  /* A crash, which a restore also causes. */
  :: d_step { step != 0 || started_at != restore_count -> step = 0; attempt = 0; history = 0; started_at = restore_count }
  :: d_step { started_at == restore_count && step == 0 -> search(history);
       step = (store.import_record == 0 || (HAS_BEGUN && AT(history).committed) -> 4 : 1); history = 0 }
  /* The fences and the terminal record. */
  :: d_step { started_at == restore_count && step == 1 && attempt_count < HISTORIES - 1 -> search(history);
       attempt_count++; attempt = attempt_count; owner[history] = NOBODY; AT(history).next = attempt;
       AT(attempt).parent = (AT(history).committed -> history : AT(history).parent); history = 0; step = 2 }
  :: d_step { started_at == restore_count && step == 2 ->
       store.history_record = attempt; store.begun_imports = store.begun_imports | (1 << store.import_record); step = 3 }
  /* The first epoch record, unless a later attempt has put a terminal record in its key. */
  :: d_step { started_at == restore_count && step == 3 && AT(attempt).next == 0 ->
       history = AT(attempt).parent; AT(attempt).committed = 1; AT(attempt).length = AT(history).length;
       AT(attempt).key_prefix = attempt; AT(attempt).segment_id = attempt;
#ifdef MUTANT_PREDICTABLE_FIRST_EPOCH
       AT(attempt).key_prefix = AT(history).key_prefix + 1;
#endif
#ifdef MUTANT_PREDICTABLE_SEGMENT_IDS
       AT(attempt).segment_id = AT(history).segment_id + 1;
#endif
       history = 0; attempt = 0; step = 4 }
  /* A takeover. */
  :: d_step { started_at == restore_count && step == 4 -> search(history);
       if
       :: AT(history).committed -> assert(AT(history).length >= acknowledged_length); owner[history] = _pid; step = 5
       :: else -> history = 0
       fi }
  :: d_step { started_at == restore_count && step == 5 && owner[history] == _pid && AT(history).length < LENGTH ->
       entry = AT(history).key_prefix * LENGTH + AT(history).length; assert(!used_key[entry]); used_key[entry] = 1;
       entry = AT(history).segment_id * LENGTH + AT(history).length; assert(!used_position[entry]); used_position[entry] = 1;
       AT(history).length++; acknowledged_length = AT(history).length }
  od
}

init {
  atomic { AT(0).committed = 1; run node(); run node() };
end:
  do
  :: d_step { !copied -> copied = 1; assign(copy, store) }
  /* The restore and its acceptance, between which no node joins. */
  :: d_step { copied && restore_count < 2 -> restore_count++; assign(store, copy); store.import_record = restore_count;
       acknowledged_length = 0; for (entry : 0 .. HISTORIES - 1) { owner[entry] = NOBODY }; skip }
  :: d_step { copied && restore_count == 1 && !damaged -> assign(copy, store) }
  :: d_step { !damaged && AT(0).next != 0 && store.history_record != 0 -> damaged = 1; AT(0).next = 0 }
  od
}
