/* A repository of one container: two backup processes, prunes, a sweep, a promotion, and a restore after which the source references an
 * old chunk again. A repair that references none again counts as the same history. Models BackupCreator, ContainerBackup, Pruner, Sweeper and Promotion; pins.pml shows that a pinned version stays readable.
 * A set of chunks is a bit mask, with KEY_COUNT bits for each generation. A change of the catalog is one step, and a DELETE executes at
 * any time after it is sent. A process may be killed at any step. */

#define KEY_COUNT 3
#define MAX_ATTEMPTS 3
#define BIT(index) (1 << (index))
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)
#define IN_GENERATION(keys, generation) ((keys) << (KEY_COUNT * (generation)))

/* The source */
byte live_keys = 1, key_count = 1;
bit history;

/* The catalog. Backups have the ids 1 to backup_count. Only registrations are numbered, since only their order matters. */
short backup_chunks[MAX_ATTEMPTS + 1];
byte backup_count, retained_backups, attempt_count, unpublished_attempts, latest_base_number, latest_generation;
bit latest_history;
bit is_promoted;

#define PROMOTED_CHUNK BIT(KEY_COUNT * MAX_ATTEMPTS)
short promoted_chunks, stored_chunks, sent_deletes, listed_chunks;
byte listed_attempts;
bit has_listed_attempts;

mtype = { IDLE, BASE_READ, PINNED, COPYING };
typedef Attempt { mtype phase = IDLE; byte base_id, base_number, number, generation; bit history; short chunks, pending_chunks }
Attempt attempts[2];

#define SELF attempts[id]
#define RETAINED(backup) (retained_backups & BIT(backup) -> backup_chunks[backup] : 0)
#define RETAINED_CHUNKS (RETAINED(1) | RETAINED(2) | RETAINED(3))
#define IS_BASE_LATEST (SELF.base_id == backup_count && !is_promoted)

#ifdef MUTANT_PUBLISH_AFTER_OTHER_BACKUP
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH IS_BASE_LATEST
#endif
#ifdef UNSAFE_PUBLISH_BEFORE_COPY
#define IS_COPIED true
#else
#define IS_COPIED (SELF.pending_chunks == 0)
#endif
#ifdef MUTANT_RESTORED_HISTORY_SHARES_CHUNKS
#define CONTINUES_LATEST true
#else
#define CONTINUES_LATEST (history == latest_history)
#endif

inline reset_attempt() {
  SELF.phase = IDLE; SELF.base_id = 0; SELF.base_number = 0; SELF.number = 0; SELF.generation = 0; SELF.history = 0;
  SELF.chunks = 0; SELF.pending_chunks = 0
}

active proctype run_source() {
end:
  do
  :: d_step { key_count < KEY_COUNT -> live_keys = live_keys | BIT(key_count); key_count++ }
  :: d_step { key_count < KEY_COUNT -> live_keys = BIT(key_count); key_count++ }
  :: d_step { !history && backup_count > 0 -> history = 1; live_keys = 1 }
  od
}

proctype run_backup(bit id) {
end:
  do
  :: d_step { SELF.phase == IDLE && attempt_count < MAX_ATTEMPTS && backup_count < MAX_ATTEMPTS ->
       SELF.base_id = backup_count; SELF.base_number = attempt_count; SELF.phase = BASE_READ }
  /* The diff may use the latest backup as the base, since the registration fails if that is another one. */
  :: d_step { SELF.phase == BASE_READ ->
       SELF.history = history; SELF.generation = (CONTINUES_LATEST -> latest_generation : backup_count);
       SELF.chunks = IN_GENERATION(live_keys, SELF.generation);
       SELF.pending_chunks = SELF.chunks & ~backup_chunks[backup_count]; SELF.phase = PINNED }
  :: d_step { SELF.phase == PINNED && IS_BASE_LATEST && attempt_count < MAX_ATTEMPTS ->
       attempt_count++; SELF.number = attempt_count; SELF.phase = COPYING;
#ifndef UNSAFE_UPLOAD_WITHOUT_REGISTRATION
       unpublished_attempts = unpublished_attempts | BIT(attempt_count)
#endif
     }
  /* Copies the lowest pending chunk, or finds that an earlier attempt has. */
  :: d_step { SELF.phase == COPYING && SELF.pending_chunks != 0 ->
       stored_chunks = stored_chunks | (SELF.pending_chunks & -SELF.pending_chunks);
       SELF.pending_chunks = SELF.pending_chunks & (SELF.pending_chunks - 1) }
  /* A long copy takes new pins and registers again. It keeps what it has copied. */
  :: d_step { SELF.phase == COPYING && IS_BASE_LATEST && SELF.history == history && attempt_count < MAX_ATTEMPTS ->
       SELF.pending_chunks = IN_GENERATION(live_keys, SELF.generation) & ~(SELF.chunks & ~SELF.pending_chunks);
       SELF.chunks = IN_GENERATION(live_keys, SELF.generation); SELF.base_number = attempt_count; SELF.number = 0; SELF.phase = PINNED }
  :: d_step { SELF.phase == COPYING && IS_COPIED && MAY_PUBLISH && backup_count < MAX_ATTEMPTS ->
       backup_count++; backup_chunks[backup_count] = SELF.chunks; retained_backups = retained_backups | BIT(backup_count);
       unpublished_attempts = unpublished_attempts & ~BIT(SELF.number);
       latest_base_number = SELF.base_number; latest_generation = SELF.generation; latest_history = SELF.history;
       reset_attempt() }
  /* The container does not serve, so the backup of the others repeats its latest version. It uploads nothing, and needs no number. */
  :: d_step { SELF.phase == BASE_READ && backup_count > 0 && IS_BASE_LATEST ->
       backup_count++; backup_chunks[backup_count] = backup_chunks[backup_count - 1];
       retained_backups = retained_backups | BIT(backup_count);
#ifdef MUTANT_REPEATED_VERSION_SUPERSEDES_ATTEMPTS
       latest_base_number = SELF.base_number;
#endif
       reset_attempt() }
  :: d_step { SELF.phase != IDLE -> reset_attempt() }
  od
}

/* The chunks whose last backup is the given one, without those of the closest retained backup before it. */
#ifdef MUTANT_PRUNE_IGNORES_EARLIER_BACKUP
#define OBSOLETE(backup) (backup_chunks[backup] & ~backup_chunks[(backup) + 1])
#else
#define OBSOLETE(backup) (backup_chunks[backup] & ~backup_chunks[(backup) + 1] & ~RETAINED((backup) - 1))
#endif
#if defined(MUTANT_SWEEP_IGNORES_ATTEMPTS)
#define ARE_ATTEMPTS_SUPERSEDED !is_promoted
#elif defined(UNSAFE_SWEEP_AFTER_PROMOTION)
#define ARE_ATTEMPTS_SUPERSEDED (listed_attempts < BIT(latest_base_number + 1))
#else
#define ARE_ATTEMPTS_SUPERSEDED (listed_attempts < BIT(latest_base_number + 1) && !is_promoted)
#endif
#ifdef UNSAFE_DELETE_BEFORE_CATALOG
#define IS_DROPPED(backup) true
#else
#define IS_DROPPED(backup) !(retained_backups & BIT(backup))
#endif

#define DROP_BACKUP(backup) \
  d_step { !is_promoted && (backup) < backup_count && (retained_backups & BIT(backup)) -> retained_backups = retained_backups & ~BIT(backup) }
#define DELETE_OBSOLETE(backup) \
  d_step { (backup) < backup_count && IS_DROPPED(backup) -> sent_deletes = sent_deletes | OBSOLETE(backup) }

active proctype run_pruner() {
end:
  do
  :: DROP_BACKUP(1)
  :: DROP_BACKUP(2)
  :: DELETE_OBSOLETE(1)
  :: DELETE_OBSOLETE(2)
  /* The promoted cluster writes a chunk into the repository. Its pin keeps the chunks of all retained backups. */
  :: d_step { backup_count > 0 && !is_promoted ->
       is_promoted = 1; promoted_chunks = PROMOTED_CHUNK; stored_chunks = stored_chunks | PROMOTED_CHUNK }
  /* The sweep lists, then reads the unpublished attempts from the catalog, and waits for a catalog that supersedes them. */
  :: d_step { listed_chunks == 0 && backup_count > 0 -> listed_chunks = stored_chunks }
  :: d_step { listed_chunks != 0 && !has_listed_attempts -> listed_attempts = unpublished_attempts; has_listed_attempts = 1 }
  :: d_step { has_listed_attempts && ARE_ATTEMPTS_SUPERSEDED ->
       sent_deletes = sent_deletes | (listed_chunks & ~RETAINED_CHUNKS); listed_chunks = 0; listed_attempts = 0; has_listed_attempts = 0 }
  /* A DELETE stays in flight, because the network can also repeat it. */
  :: d_step { stored_chunks & sent_deletes -> stored_chunks = stored_chunks & ~sent_deletes }
  od
}

init {
  atomic { run run_backup(0); run run_backup(1) };
end:
  do
  :: d_step { !IS_SUBSET(RETAINED_CHUNKS | promoted_chunks, stored_chunks) -> assert(false) }
  od
}
