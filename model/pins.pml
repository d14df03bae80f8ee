/* Two pins of one container, against compaction, the collector and a fenced owner.
 * Models PinRequests, PinKeeper, Collector.collectRows and MetadataBatch.removeReleasedKeys.
 * A set of chunks is a bit mask. A publication is one step, and a DELETE executes at any time after it is sent.
 * There is no clock: an owner may find a pin expired at any step. */

#define KEY_COUNT 3
#define MAX_APPENDS 2
#define BIT(index) (1 << (index))
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)

/* The current version */
byte live_keys, marked_keys, key_count, checkpointed_length;
mtype = { UNUSED, REQUESTED, ACTIVE, RELEASED };
mtype pin_state[2] = UNUSED;
byte selected_keys[2], deferred_keys[2];

byte stored_keys, sent_deletes, acknowledged_length;
byte earlier_live_keys, fenced_live_keys, fenced_batch;
bit has_takeover;

/* What each holder has been told */
byte required_length[2], granted_keys[2];
bit was_granted[2];

#define PINNED_BY(pin) (pin_state[pin] == ACTIVE -> selected_keys[pin] : 0)
#ifdef MUTANT_COLLECTOR_IGNORES_PINS
#define PINNED_KEYS 0
#else
#define PINNED_KEYS (PINNED_BY(0) | PINNED_BY(1))
#endif
#ifdef UNSAFE_EXPIRY_WITHOUT_COMMIT     /* the fenced owner's clock is past every deadline */
#define FENCED_COLLECTABLE marked_keys
#else
#define FENCED_COLLECTABLE (marked_keys & ~PINNED_KEYS)
#endif
#ifdef MUTANT_PIN_BEFORE_CHECKPOINT
#define IS_CHECKPOINTED true
#else
#define IS_CHECKPOINTED (checkpointed_length >= required_length[pin])
#endif

#define EXECUTE_DELETE(index) \
  d_step { sent_deletes & BIT(index) -> stored_keys = stored_keys & ~BIT(index); sent_deletes = sent_deletes & ~BIT(index) }

inline create_chunk() {
  stored_keys = stored_keys | BIT(key_count); live_keys = live_keys | BIT(key_count); key_count++
}

inline grant_pin(keys) {
  assert(checkpointed_length >= required_length[pin]);
  required_length[pin] = 0; granted_keys[pin] = keys; was_granted[pin] = 1
}

active proctype run_owner() {
end:
  do
  :: d_step { acknowledged_length < MAX_APPENDS -> acknowledged_length++ }
  :: d_step { checkpointed_length < acknowledged_length && key_count < KEY_COUNT ->
       create_chunk(); checkpointed_length = acknowledged_length }
  /* Compaction */
  :: d_step { live_keys != 0 && key_count < KEY_COUNT ->
       earlier_live_keys = live_keys; marked_keys = marked_keys | live_keys; live_keys = 0; create_chunk() }
  /* The collector reads marks and pins from one version. */
  :: d_step { marked_keys & ~PINNED_KEYS ->
       sent_deletes = sent_deletes | (marked_keys & ~PINNED_KEYS); marked_keys = marked_keys & PINNED_KEYS }
  /* The previous owner pauses with a batch, and sends it later. */
  :: d_step { !has_takeover -> has_takeover = 1; fenced_batch = FENCED_COLLECTABLE; fenced_live_keys = live_keys }
  :: d_step { fenced_batch != 0 -> sent_deletes = sent_deletes | fenced_batch; fenced_batch = 0 }
  :: EXECUTE_DELETE(0)
  :: EXECUTE_DELETE(1)
  :: EXECUTE_DELETE(2)
  od
}

proctype run_pin(bit pin) {
end:
  do
  :: d_step { pin_state[pin] == UNUSED -> required_length[pin] = acknowledged_length; pin_state[pin] = REQUESTED }
  :: d_step { pin_state[pin] == REQUESTED && IS_CHECKPOINTED ->
       selected_keys[pin] = live_keys; pin_state[pin] = ACTIVE; grant_pin(live_keys) }
#ifdef MUTANT_PIN_EARLIER_VERSION       /* fails although all its chunks exist at the commit */
  :: d_step { pin_state[pin] == REQUESTED && IS_CHECKPOINTED && IS_SUBSET(earlier_live_keys, stored_keys) ->
       selected_keys[pin] = earlier_live_keys; pin_state[pin] = ACTIVE; grant_pin(earlier_live_keys) }
#endif
#ifdef UNSAFE_FENCED_OWNER_GRANTS_PIN   /* the reply precedes the commit, which a seal refuses */
  :: d_step { pin_state[pin] == REQUESTED && IS_CHECKPOINTED && has_takeover -> grant_pin(fenced_live_keys) }
#endif
  /* The marks move under the pin. */
  :: d_step { marked_keys & PINNED_BY(pin) ->
       deferred_keys[pin] = deferred_keys[pin] | (marked_keys & selected_keys[pin]); marked_keys = marked_keys & ~selected_keys[pin] }
  /* A committed release or expiry */
  :: d_step { pin_state[pin] == ACTIVE -> pin_state[pin] = RELEASED; granted_keys[pin] = 0 }
  :: d_step { pin_state[pin] == RELEASED && deferred_keys[pin] != 0 ->
#ifdef UNSAFE_RELEASE_DELETES_KEYS      /* without the check of the other pins */
       sent_deletes = sent_deletes | deferred_keys[pin];
#else
       marked_keys = marked_keys | deferred_keys[pin];
#endif
       deferred_keys[pin] = 0 }
#ifdef UNSAFE_RELEASE_MARKS_ALL_KEYS    /* includes those that were never marked */
  :: d_step { pin_state[pin] == RELEASED -> marked_keys = marked_keys | selected_keys[pin] }
#endif
#ifdef UNSAFE_RENEW_ENDED_PIN
  :: d_step { pin_state[pin] == RELEASED && was_granted[pin] -> granted_keys[pin] = selected_keys[pin] }
#endif
  od
}

#define CHECK_INVARIANT(condition) d_step { !(condition) -> assert(condition) }
#define DEFERRED_KEYS (deferred_keys[0] | deferred_keys[1])

init {
  atomic { run run_pin(0); run run_pin(1) };
end:
  do
  :: CHECK_INVARIANT(IS_SUBSET(live_keys, stored_keys))
  :: CHECK_INVARIANT(IS_SUBSET(granted_keys[0] | granted_keys[1], stored_keys))
  /* No chunk leaks. */
  :: CHECK_INVARIANT(IS_SUBSET(stored_keys, live_keys | marked_keys | sent_deletes | DEFERRED_KEYS))
  od
}
