/* One epoch's journal, of which the store loses any one object (a record or a seal) at any time.
 * Any process may pause for any time, and an issued PUT may land again at any time. Slots start at 1.
 * Each MUTANT_* flag removes one rule of docs/takeover.md and must violate an assertion.
 * Code: owner is JournalWriter, Collector and Takeover.sealOwnEpoch; contender is SlotSealer with SlotScanner. */

#define RECORDS 4
#define CONTENDERS 2
#define LAST_SLOT (RECORDS + 2)
#define ABSENT 0
#define DATA 1
#define SEAL 2

#ifdef MUTANT_COLLECT_SECOND_SEAL
#define IS_PERMANENT(n) ((n) == journal_end)
#else
#define IS_PERMANENT(n) ((n) == journal_end || (n) == journal_end + 1)
#endif

byte journal[LAST_SLOT + 1];
byte journal_end;               /* from the next epoch's record; 0 before the claim */
byte collected;                 /* the highest record whose marks the owner has deleted */
bit object_lost;

inline create_slot(slot, content) {
  if :: journal[slot] == ABSENT -> journal[slot] = content :: else fi
}

active proctype owner() {
  byte issued, committed, own_seal, n;
end:
  do
  :: d_step { own_seal == 0 && issued == committed && issued < RECORDS -> issued++ }
  :: atomic { issued > 0 -> select(n : 1 .. issued); create_slot(n, DATA); n = 0 }
  :: d_step { committed < issued && journal[issued] == DATA -> committed++ }
#ifdef MUTANT_COLLECT_LAST_RECORD
  :: d_step { collected < committed -> collected++ }
#else
  :: d_step { collected + 1 < committed -> collected++ }
#endif
  /* A handoff: the owner seals from its lowest uncommitted slot, in which a record may still land. */
  :: d_step { own_seal == 0 -> own_seal = committed + 1 }
  :: atomic { own_seal > 0 -> select(n : own_seal .. own_seal + 1); create_slot(n, SEAL); n = 0 }
  od
}

active proctype store() {
  byte n;
end:
  do
  :: atomic { select(n : 1 .. LAST_SLOT);
       if
       :: !object_lost && journal[n] != ABSENT -> journal[n] = ABSENT; object_lost = 1
       :: journal_end > 0 && !IS_PERMANENT(n) -> journal[n] = ABSENT    /* the successor collects the journal */
       :: skip
       fi; n = 0 }
  /* The successor references every chunk that only a record at or above journal_end marks. */
  :: assert(journal_end == 0 || collected < journal_end)
  od
}

inline seal_slot(slot, observed) {
  d_step { create_slot(slot, SEAL); observed = journal[slot] }
}

active [CONTENDERS] proctype contender() {
  byte n = 1, first, second;    /* what this contender has seen in slots n and n + 1 */
  do
  ::
#ifdef MUTANT_SKIP_SECOND_SEAL
     seal_slot(n, first); second = journal[n + 1];
#else
     if                         /* parallel PUTs land in either order */
     :: seal_slot(n, first); seal_slot(n + 1, second)
     :: seal_slot(n + 1, second); seal_slot(n, first)
     fi;
#endif
     if :: d_step { first == DATA -> n++; first = 0; second = 0 } :: first != DATA -> break fi
  od;
  atomic {
#ifdef MUTANT_IGNORE_RECORD_ABOVE_SEAL
    second = SEAL;
#endif
    if
    :: journal_end == 0 && second != DATA -> journal_end = n
    :: journal_end == 0 && second == DATA -> assert(object_lost)    /* DAMAGED is reported only after a loss */
    :: else
    fi;
    n = 0; first = 0; second = 0
  }
}
