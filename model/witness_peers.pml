/* An owner commits while the witness comes and goes, and sends its positions to a group of three peers during an outage. The store
 * may lose its seals, fences and log at any time, so the model omits them. A contender revokes the epoch in the witness and in the peers.
 * The owner may pause, and no peer restarts.
 * The assertions, unless an owner that has not paused has proceeded without a quorum:
 *   - The contender learns of every acknowledged slot, so it recovers the slot or reports its loss.
 *   - The owner acknowledges no later slot.
 * Code: owner is PeerFallback; contender is NodeWitness.revokeEpoch; the quorums are PeerQuorum; a peer is PeerRecords. */

#define LOG_WRITES 2
#define GROUP_SIZE 3
#define NO_END 255

byte witness_offset, peer_offset[GROUP_SIZE];
bit witness_revoked, peer_revoked[GROUP_SIZE];
byte acked, successor_end = NO_END;
bit is_excused;

active proctype owner() {
  byte end_offset, index, response_count;
  bit is_unconfirmed;
  do
  :: end_offset < LOG_WRITES ->
     end_offset++;
     /* A pause. */
     if :: is_unconfirmed = 1 :: skip fi;
retry:
     if
     :: atomic { if :: witness_revoked -> goto stopped :: !witness_revoked -> witness_offset = end_offset; is_unconfirmed = 0 fi }
     :: response_count = 0;
        for (index : 0 .. GROUP_SIZE - 1) {
          if
          /* The request is lost. */
          :: skip
          :: atomic {
               if
               :: !peer_revoked[index] -> peer_offset[index] = end_offset; response_count++
#ifdef MUTANT_PEER_REJECTION_IGNORED
               :: peer_revoked[index] -> response_count++
#else
               :: peer_revoked[index] -> goto stopped
#endif
               fi
             }
          fi
        }
        if
#ifdef MUTANT_PEER_QUORUM_OF_ONE
        :: response_count >= 1 -> is_unconfirmed = 0
#else
        :: response_count >= 2 -> is_unconfirmed = 0
#endif
        :: else ->
           if
           :: !is_unconfirmed -> is_excused = 1
#ifdef MUTANT_PAUSED_OWNER_WITHOUT_QUORUM
           :: else
#else
           :: else -> goto retry
#endif
           fi
        fi
     fi;
     d_step { acked = end_offset; assert(is_excused || acked <= successor_end) }
  :: break
  od;
stopped:
  skip
}

active proctype contender() {
  byte index, silent_index, required_offset;
  d_step { witness_revoked = 1; required_offset = witness_offset }
  select(silent_index : 0 .. GROUP_SIZE);
  for (index : 0 .. GROUP_SIZE - 1) {
    if
    :: index == silent_index
    :: else ->
       d_step {
#ifndef UNSAFE_PEERS_NOT_REVOKED
         peer_revoked[index] = 1;
#endif
#ifndef MUTANT_PEER_POSITION_IGNORED
         required_offset = (peer_offset[index] > required_offset -> peer_offset[index] : required_offset)
#endif
       }
    fi
  }
  atomic { successor_end = required_offset; assert(is_excused || acked <= successor_end) }
}
