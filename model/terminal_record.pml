/* Two attempts of a repair race with the owner of epoch 1, and with a contender that may claim and serve epoch 2. Either attempt
 * may stop at any point. The operator may report the log slot that follows the stored ones: the store has lost it, or its owner
 * has yet to write it. No witness stops the contender.
 * The assertions: a committed history has each acknowledged append, also one that is acknowledged after its commit, unless the
 * store has lost it and the segments are suspended. At most one attempt commits.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/fsck.md and must violate an assertion.
 * Code: repair is HistoryBoundary, SurvivingLog and Rebuild; serve is EpochLog; contender is Takeover. */

#define SLOTS 2
#define NO_SLOT 9
#define FREE 0
#define DATA 1
#define SEAL 2
#define CLAIM 1
/* A terminal record names the first epoch of its attempt, whose record is at index FIRST + attempt. */
#define TERMINAL 2
#define FIRST 4
#define SLOT(epoch, offset) ((epoch - 1) * (SLOTS + 2) + offset)
#define BIT(epoch, offset) (1 << ((epoch - 1) * SLOTS + offset))

byte log[2 * (SLOTS + 2)], epoch_record[FIRST + 2];
bit fence[3], report_made, suspended;
byte reported_slot = NO_SLOT, commit_count;
/* Sets of slots. */
byte acknowledged, lost, inherited, replayed;

inline serve(own_epoch, slot) {
  do
  :: atomic { slot < SLOTS && log[SLOT(own_epoch, slot)] == FREE -> log[SLOT(own_epoch, slot)] = DATA };
     if
     :: atomic { !fence[own_epoch] -> acknowledged = acknowledged | BIT(own_epoch, slot); slot++ }
     :: else -> break
     fi
  :: break
  od
}

/* Seals the first free slot from min_end on, and adds the stored slots below it to slots. */
inline seal_log(own_epoch, min_end, slot, slots) {
  slot = 0;
  do
  :: d_step { log[SLOT(own_epoch, slot)] == DATA -> slots = slots | BIT(own_epoch, slot); slot++ }
  :: d_step { log[SLOT(own_epoch, slot)] != DATA && slot < min_end -> slot++ }
  :: atomic { log[SLOT(own_epoch, slot)] != DATA && slot >= min_end -> log[SLOT(own_epoch, slot)] = SEAL; break }
  od
}

active proctype owner() {
  byte offset;
  serve(1, offset);
  if
  :: atomic { !report_made && !fence[1] && offset > 0 && log[SLOT(1, offset)] == FREE ->
       log[SLOT(1, offset - 1)] = FREE; lost = BIT(1, offset - 1); reported_slot = offset - 1; report_made = 1 }
  :: skip
  fi
}

active proctype operator() {
  if
  :: atomic { !report_made && log[SLOT(1, 0)] == FREE -> reported_slot = 0; report_made = 1 }
  :: report_made = 1
  fi
}

active proctype contender() {
  byte offset, content;
  fence[1] = 1;
  seal_log(1, 0, offset, content);
  if
  :: atomic { epoch_record[2] == FREE -> epoch_record[2] = CLAIM; inherited = content; offset = 0 }; serve(2, offset)
  :: skip
  fi
}

active [2] proctype repair() {
  byte attempt = _pid % 2, epoch, free_epoch, first_seal, offset, content;
  bit suspends;
end_report:
  report_made;
find_end:
  atomic {
    epoch = (epoch_record[2] == CLAIM -> 2 : 1);
    free_epoch = epoch + 1;
    if
    :: epoch_record[free_epoch] >= TERMINAL -> free_epoch = FIRST + epoch_record[free_epoch] - TERMINAL
    :: else
    fi
  };
  /* The history that the other attempt has committed needs no repair. */
  if :: free_epoch >= FIRST && epoch_record[free_epoch] == CLAIM -> goto done :: else fi;
#ifndef UNSAFE_REPAIR_OMITS_FENCE
  fence[epoch] = 1;
#endif
#if defined(UNSAFE_REPAIR_OMITS_TERMINAL_RECORD)
  if :: commit_count > 0 || attempt == 1 -> goto done :: else fi;
#elif defined(UNSAFE_ATTEMPT_LEAVES_EARLIER_ONE)
  if
  :: free_epoch >= FIRST
  :: atomic { free_epoch < FIRST && epoch_record[free_epoch] == FREE -> epoch_record[free_epoch] = TERMINAL + attempt }
  :: else -> goto find_end
  fi;
#else
  if
  :: atomic { epoch_record[free_epoch] == FREE -> epoch_record[free_epoch] = TERMINAL + attempt }
  :: else -> goto find_end
  fi;
#endif
  /* The seal leaves a reported slot free. */
  first_seal = (epoch == 1 && reported_slot != NO_SLOT -> reported_slot + 1 : 0);
  seal_log(epoch, first_seal, offset, content);
  if :: epoch == 2 -> content = content | inherited :: else fi;
#ifdef MUTANT_REPAIR_FORGETS_REPORTED_KEY
  suspends = epoch == 1 && reported_slot != NO_SLOT && !(content & BIT(1, reported_slot));
#else
  suspends = reported_slot != NO_SLOT && (epoch == 2 || !(content & BIT(1, reported_slot)));
#endif
  if
  :: atomic { epoch_record[FIRST + attempt] == FREE ->
       epoch_record[FIRST + attempt] = CLAIM; replayed = content; suspended = suspends; commit_count++ }
  :: else
  fi;
done:
}

active proctype checker() {
end:
  atomic {
    commit_count > 1 || (commit_count == 1 && ((acknowledged & ~lost & ~replayed) || (lost && !suspended))) -> assert(false)
  }
}
