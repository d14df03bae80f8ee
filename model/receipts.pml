/* Owners commit slots, and a client sees some of their positions. Once, without a witness, the store loses the tail of the
 * latest log or returns to an earlier epoch. Later owners reuse those epochs and offsets.
 * The assertion: an owner refuses the client if and only if the store lacks a position that the client has seen.
 * Each MUTANT_* or UNSAFE_* flag removes one rule of docs/witness.md and must violate it.
 * Code: owner is ReceiptVerifier and ReceiptCheck; client is ContainerReceipts. */

#define EPOCHS 3
#define LOG_WRITES 2
#define CLAIMS 5

byte latest_epoch, claim_count = 1, claim_of_epoch[EPOCHS] = 1, log_end[EPOCHS];
bit store_failed;

/* By claim. A receipt's offset is stored plus 1, so that 0 means none. */
byte receipt_epoch[CLAIMS + 1], receipt_offset[CLAIMS + 1], seen_offset[CLAIMS + 1];
bit seen_commit_lost;

inline add_receipt() {
  claim = claim_of_epoch[latest_epoch];
  receipt_epoch[claim] = latest_epoch;
  receipt_offset[claim] = log_end[latest_epoch] + 1;
  seen_offset[claim] = log_end[latest_epoch] + 1
}

inline clear_receipts() {
  for (claim : 1 .. CLAIMS) { receipt_offset[claim] = 0 }
}

inline start_epoch() {
  latest_epoch++; claim_count++; claim_of_epoch[latest_epoch] = claim_count; log_end[latest_epoch] = 0
}

active proctype run_history() {
  byte claim, epoch;
  bit refused;
end:
  do
  :: d_step { log_end[latest_epoch] < LOG_WRITES -> log_end[latest_epoch]++ }
  :: d_step { latest_epoch < EPOCHS - 1 && claim_count < CLAIMS -> start_epoch() }
  :: atomic {
       !store_failed && claim_count < CLAIMS ->
       store_failed = 1;
       do
       :: log_end[latest_epoch] > 0 -> log_end[latest_epoch]--
       :: latest_epoch > 0 ->
          seen_commit_lost = seen_commit_lost || seen_offset[claim_of_epoch[latest_epoch]] > 0;
          latest_epoch--
       :: break
       od;
       seen_commit_lost = seen_commit_lost || seen_offset[claim_of_epoch[latest_epoch]] > log_end[latest_epoch] + 1;
       if :: latest_epoch < EPOCHS - 1 -> start_epoch() :: else -> goto end_history fi
     }
  /* The response of a stream, which has checked nothing. */
  :: d_step {
#ifdef UNSAFE_STREAM_REPLACES_RECEIPTS
       clear_receipts();
#endif
       add_receipt(); claim = 0
     }
  /* A call that presents all receipts. */
  :: d_step {
       for (claim : 1 .. CLAIMS) {
         epoch = receipt_epoch[claim];
         refused = refused || (receipt_offset[claim] > 0 && (epoch > latest_epoch
#ifndef MUTANT_RECEIPT_IGNORES_CLAIM
           || claim_of_epoch[epoch] != claim
#endif
#ifndef MUTANT_RECEIPT_IGNORES_LOG_END
           || receipt_offset[claim] > log_end[epoch] + 1
#endif
         ))
       }
       assert(refused == seen_commit_lost);
       if :: !refused -> clear_receipts(); add_receipt() :: else fi;
       claim = 0; epoch = 0; refused = 0
     }
  od;
end_history:
  skip
}
