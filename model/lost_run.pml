/* One epoch's log or journal, of which the store loses any slots, and an owner that may write beyond a lost one.
 * The MUTANT_* flag and the UNSAFE_* flag each remove one rule of docs/garbage-collection.md and must violate the assertion.
 * Code: the collector is SlotInspector. */

#define SLOTS 5
#define WINDOW 2
#define ABSENT 255
#define SEAL 254
#define NO_END 255
#define PROVES_LOSS(n, end) ((n) < SLOTS && slots[n] < SEAL && slots[n] > (end))

byte slots[SLOTS] = ABSENT;     /* the committed offset that the owner states in the slot */
byte sealed_end = NO_END;

active proctype owner() {
  byte issued, committed;
end:
  do
  :: d_step { issued < SLOTS && issued < committed + WINDOW && slots[issued] == ABSENT ->
       slots[issued] = committed; issued++ }
  :: d_step { committed < issued -> committed++ }
  od
}

active proctype store() {
  byte n;
end:
  do :: atomic { select(n : 0 .. SLOTS - 1); if :: slots[n] < SEAL -> slots[n] = ABSENT :: else fi; n = 0 } od
}

active proctype successor() {
  byte n, content;
  do
  :: d_step { n < SLOTS && slots[n] != ABSENT -> n++ }
  :: atomic { n < SLOTS && slots[n] == ABSENT && !PROVES_LOSS(n + 1, n) -> slots[n] = SEAL; sealed_end = n; break }
  :: goto done
  od;
end:
  do
  :: atomic { select(n : sealed_end .. SLOTS - 1); content = slots[n] };
     atomic {
       if
#ifndef MUTANT_COLLECT_LOSS_PROOF
       :: content < SEAL && content > sealed_end      /* quarantined */
#endif
#ifndef UNSAFE_DELETE_ABSENT_SLOT
       :: content == ABSENT
#endif
       :: content == SEAL
       :: else -> assert(!PROVES_LOSS(n, sealed_end)); slots[n] = ABSENT
       fi; n = 0; content = 0 }
  od;
done:
  skip
}
