/* When a scrub returns, no object holds the erased segment. Its row starts in any of three table levels, with its tombstone in
 * level 0. Ordinary merges, the collector and two backups run beside it, and a takeover may restart it once.
 * It models Scrubber and TableRewrite. Each MUTANT_* or UNSAFE_* flag removes one rule and must violate an assertion. */

#define DEEPEST 2

bit row[DEEPEST + 1], tombstone[DEEPEST + 1];
bit in_pack = 1;                /* a pack that another segment keeps */
bit orphan = 1;                 /* an object without a reference or a mark */
bit log_orphan = 1;             /* the same in a log bucket, which an audit omits while it is unreachable */
bit marked;                     /* such an object awaits the collector */
bit pinned[2], pin_has_segment[2];
bit started;

#define IS_REFERENCED (in_pack || row[0] || row[1] || row[2] || tombstone[0] || tombstone[1] || tombstone[2])
#define IS_KEPT ((pinned[0] && pin_has_segment[0]) || (pinned[1] && pin_has_segment[1]))

/* A tombstone may outlive its row: it stays whenever the range of a deeper chunk contains its key. */
inline merge(level, target) {
  marked = marked || row[level] || tombstone[level] || row[target] || tombstone[target];
  moved_row = row[level];
  moved_tombstone = tombstone[level];
  row[level] = 0;
  tombstone[level] = 0;
  tombstone[target] = tombstone[target] || moved_tombstone;
  row[target] = (row[target] || moved_row) && !tombstone[target];
  tombstone[target] = tombstone[target] && target < DEEPEST;
  moved_row = 0;
  moved_tombstone = 0
}

active proctype background() {
  bit moved_row, moved_tombstone;
  started;
end:
  do
  :: d_step { merge(0, 1) }
  :: d_step { merge(1, 2) }
  :: atomic { !IS_KEPT -> marked = 0 }
  od
}

active [2] proctype backup() {
  started;
  atomic { pinned[_pid - 1] = 1; pin_has_segment[_pid - 1] = IS_REFERENCED };
  pinned[_pid - 1] = 0
}

active proctype scrub() {
  bit moved_row, moved_tombstone, awaited[2], restarted;
  atomic {
    if
    :: row[1] = 1; tombstone[0] = 1
    :: row[2] = 1; tombstone[0] = 1
    :: tombstone[2] = 1         /* its level has since become the deepest */
    fi;
    started = 1
  };
restart:
  skip;
#ifndef MUTANT_SCRUB_KEEPS_PACKS
  atomic { marked = marked || in_pack; in_pack = 0 };
#endif
#ifdef UNSAFE_PINS_LISTED_BEFORE_REWRITE
  atomic { awaited[0] = pinned[0]; awaited[1] = pinned[1] };
#endif
#ifndef MUTANT_SCRUB_KEEPS_TABLES
  d_step { merge(0, 1) };
  if :: !restarted -> restarted = 1; goto restart :: skip fi;
  d_step { merge(1, 2) };
#endif
#ifndef UNSAFE_PINS_LISTED_BEFORE_REWRITE
  atomic { awaited[0] = pinned[0]; awaited[1] = pinned[1] };
#endif
#ifndef MUTANT_SCRUB_IGNORES_PINS
  !(awaited[0] && pinned[0]) && !(awaited[1] && pinned[1]);
#endif
#ifndef MUTANT_SCRUB_SKIPS_AUDIT
  atomic { marked = marked || orphan; orphan = 0 };
#endif
  if :: atomic { marked = marked || log_orphan; log_orphan = 0 } :: skip fi;
#ifndef MUTANT_SCRUB_OMITS_LOG_BUCKET
  if
  :: atomic { marked = marked || log_orphan; log_orphan = 0 }
  :: !restarted -> restarted = 1; goto restart    /* the bucket is unreachable, and the client repeats the scrub */
  fi;
#endif
  atomic { marked = marked && IS_KEPT };
  assert(!IS_REFERENCED && !orphan && !log_orphan && !marked)
}
