/* The timestamps of a fence lease, with explicit clocks, for one slot in one bucket. Every create of the owner replaces a seal,
 * and there is no witness, so only the lease and the fence protect the slot. Any number of ticks may pass between a request, its
 * effect in the store and its response. Both clocks of the owner may miss one tick, and one of them any number.
 * If both stop, the contender is one without a revocation, and the store's time at the PUT ends the lease.
 * Each mutant flag removes one rule of docs/takeover.md. Code: owner is FenceLease; contender is Fences. */

#define LEASE_TICKS 3
#ifdef UNSAFE_NO_DRIFT_MARGIN
#define WAIT_TICKS LEASE_TICKS
#else
#define WAIT_TICKS (LEASE_TICKS + 2)
#endif
/* The age from which the response to a PUT shows that a lease has ended, whatever the rounding of the store's time. */
#define STORE_TICKS (LEASE_TICKS + 4)
#ifdef MUTANT_UNREVOKED_EPOCH_GETS_SHORT_WAIT
#define REQUIRED_TICKS WAIT_TICKS
#else
#define REQUIRED_TICKS (clocks_stop -> STORE_TICKS : WAIT_TICKS)
#endif
#define STORE 2
#define MONOTONIC 0
#define WALL 1
#ifdef MUTANT_LEASE_IGNORES_WALL_CLOCK
#define IS_LEASE_VALID (has_lease && lease_age[MONOTONIC] < LEASE_TICKS)
#else
#define IS_LEASE_VALID (has_lease && lease_age[MONOTONIC] < LEASE_TICKS && lease_age[WALL] < LEASE_TICKS)
#endif
#define ADVANCE(age, limit) age = (age < (limit) -> age + 1 : age)

byte probe_age[3], lease_age[3], fence_age;
bit has_lease, has_fence, has_content, acked, claimed_without_slot, clocks_stop, probe_expired, lease_expired;

inline advance_time() {
  ADVANCE(fence_age, STORE_TICKS); ADVANCE(probe_age[STORE], STORE_TICKS); ADVANCE(lease_age[STORE], STORE_TICKS)
}

inline store_content() {
  d_step {
    has_content = 1;
#ifndef MUTANT_LEASE_IGNORES_STORE_CLOCK
    probe_expired = probe_age[STORE] >= STORE_TICKS; lease_expired = lease_age[STORE] >= STORE_TICKS
#endif
  }
}

inline advance_clock(index) {
  ADVANCE(probe_age[index], LEASE_TICKS); ADVANCE(lease_age[index], LEASE_TICKS)
}

active proctype clocks() {
  bit tick_missed, reliable_clock;
  if :: reliable_clock = MONOTONIC :: reliable_clock = WALL fi;
end:
  do
  :: d_step { advance_time(); advance_clock(MONOTONIC); advance_clock(WALL) }
  :: d_step { advance_time(); advance_clock(reliable_clock) }
  :: d_step { !tick_missed -> advance_time(); tick_missed = 1 }
  :: d_step { !has_fence && !clocks_stop -> clocks_stop = 1 }
  :: d_step { clocks_stop -> advance_time() }
  od
}

active proctype prober() {
end:
  do
  :: d_step { probe_age[MONOTONIC] = 0; probe_age[WALL] = 0; probe_age[STORE] = 0; probe_expired = 0 }
end_fenced:
     !has_fence;
     d_step {
#ifdef MUTANT_LEASE_STARTS_AT_RESPONSE
       probe_age[MONOTONIC] = 0; probe_age[WALL] = 0;
#endif
       has_lease = 1; lease_age[MONOTONIC] = probe_age[MONOTONIC]; lease_age[WALL] = probe_age[WALL];
       lease_age[STORE] = probe_age[STORE]; lease_expired = probe_expired
     }
  od
}

active proctype writer() {
  bit is_leased;
#ifdef UNSAFE_LEASE_CHECKED_BEFORE_PUT
  is_leased = IS_LEASE_VALID;
  store_content();
#else
  store_content();
  is_leased = IS_LEASE_VALID && !lease_expired;
#endif
end_fenced:
  is_leased || !has_fence;
  d_step { acked = 1; assert(!claimed_without_slot) }
}

active proctype contender() {
  d_step { has_fence = 1; fence_age = 0 }
end_wait:
  fence_age >= REQUIRED_TICKS;
  d_step { claimed_without_slot = !has_content; assert(!acked || has_content) }
}
