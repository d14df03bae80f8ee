/* After an accepted restore, the records end at epoch 1, and another bucket has any discarded chunks of epochs 1 to 3. Two
 * contenders with that listing race, and may stop after any record. A third, such as a tool, has no listing, and starts
 * after any skipped record. Each owner appends one chunk.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/store-identity.md, and must violate an assertion:
 *   MUTANT_REUSE_DISCARDED_EPOCH    no epoch is skipped
 *   UNSAFE_FORGET_LAST_SKIPPED      a contender does not continue the skipping that the latest record states
 *   UNSAFE_REPLAY_SKIPPED_EPOCH     a contender reads the log of a skipped epoch
 *   UNSAFE_SKIP_ONLY_LISTED         no epoch is skipped if the listing ends at the restored one
 *   UNSAFE_SKIP_WITHOUT_SEAL        a contender that skips does not seal the latest epoch, which may have a new owner
 * Code: contender is Takeover.claimNextEpoch and EpochRecovery.seal; the last assertion is LossProof. */

#define EPOCHS 8
#define ABSENT 0
#define DISCARDED 1
#define DATA 2
#define SEAL 3
#define IS_SKIPPED(e) (last_skipped[e] >= (e))

byte latest = 1, listed = 1;
byte last_skipped[EPOCHS + 1];
byte inherited_count[EPOCHS + 1];   /* the chunks of all earlier epochs, by the epoch's record */
byte first_slot[EPOCHS + 1];
bit acked[EPOCHS + 1];

proctype contender(bit has_listing) {
  byte epoch, skip_limit, chunk_count;
  atomic { has_listing || latest > 1 -> epoch = latest; chunk_count = inherited_count[epoch];
#ifndef MUTANT_REUSE_DISCARDED_EPOCH
#ifndef UNSAFE_FORGET_LAST_SKIPPED
    skip_limit = last_skipped[epoch];
#endif
    if :: has_listing && skip_limit < listed -> skip_limit = listed :: else fi;
#ifndef UNSAFE_SKIP_ONLY_LISTED
    if :: has_listing && skip_limit <= epoch -> skip_limit = epoch + 1 :: else fi
#endif
#endif
  }
  d_step {
    if
#ifndef UNSAFE_REPLAY_SKIPPED_EPOCH
    :: IS_SKIPPED(epoch)
#endif
#ifdef UNSAFE_SKIP_WITHOUT_SEAL
    :: skip_limit > epoch && first_slot[epoch] == ABSENT
#endif
    :: else ->
       assert(first_slot[epoch] != DISCARDED);
       if :: first_slot[epoch] == DATA -> chunk_count++ :: else -> first_slot[epoch] = SEAL fi
    fi
  }
end_claim:
  do
  :: d_step { latest == epoch -> epoch++; latest++; last_skipped[epoch] = skip_limit; inherited_count[epoch] = chunk_count };
     if :: epoch > skip_limit -> break :: else fi
  od;
  atomic {
    assert(first_slot[epoch] != DISCARDED);
    if :: first_slot[epoch] == ABSENT -> first_slot[epoch] = DATA; acked[epoch] = 1 :: else fi
  }
}

init {
  byte e, acked_count;
  atomic {
    for (e : 2 .. 3) { if :: first_slot[e] = DISCARDED; listed = e :: skip fi }
    run contender(1); run contender(1); run contender(0)
  }
  atomic {
    for (e : 1 .. latest - 1) { acked_count = acked_count + acked[e] }
    assert(acked_count == inherited_count[latest]);
    /* Discarded slots above the ends of epoch 1 would prove a loss, unless the next record is skipped. */
    assert(latest == 1 || IS_SKIPPED(2))
  }
}
