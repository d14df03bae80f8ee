/* An owner commits while the witness comes and goes, and sends its positions to a group of three peers during an outage. The store
 * may lose its seals, fences and log at any time, so the model omits them. A contender revokes the epoch in the witness and in the peers.
 * The owner may pause, and no peer restarts.
 * The assertions, unless an owner that has not paused has proceeded without a quorum:
 *   - The contender learns of every acknowledged slot, so it recovers the slot or reports its loss.
 *   - The owner acknowledges no later slot.
 * An owner that has paused may also proceed without a quorum once half of all peers have confirmed its claim. The further assertion:
 *   - No such confirmation follows a revocation that was complete when it began, unless the owner itself has answered that revocation.
 * The peers' copies of the assignment may lack the successor's position, so the model omits them.
 * Code: owner is PeerFallback; contender is NodeWitness.revokeEpoch; the quorums are PeerQuorum; a peer is PeerRecords. */

#define LOG_WRITES 2
#define GROUP_SIZE 3
#define PEER_COUNT 8
#define NO_END 255

byte witness_offset, peer_offset[GROUP_SIZE];
bit witness_revoked, peer_revoked[PEER_COUNT];
byte acked, successor_end = NO_END;
bit is_excused, owner_answered_revocation;

/* PeerQuorum.sendToMajority. A peer that has the revocation is silent, since its response would only stop the owner. */
inline confirm_by_majority() {
  follows_revocation = successor_end != NO_END && !owner_answered_revocation;
  atomic {
    response_count = 0;
    for (index : 0 .. PEER_COUNT - 1) {
      if
      :: skip
      :: !peer_revoked[index] -> response_count++; leading_response_count = leading_response_count + (index <= GROUP_SIZE)
      fi
    }
    if
#ifdef MUTANT_ANY_HALF_OF_PEERS_CONFIRMS
    :: 2 * response_count >= PEER_COUNT ->
#else
    :: 2 * response_count >= PEER_COUNT && (leading_response_count >= 2 || PEER_COUNT - response_count <= GROUP_SIZE) ->
#endif
       assert(!follows_revocation);
       is_unconfirmed = 0
    :: else
    fi;
    leading_response_count = 0;
    follows_revocation = 0
  }
}

active proctype owner() {
  byte end_offset, index, response_count, leading_response_count;
  bit is_unconfirmed, follows_revocation;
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
           :: else -> confirm_by_majority(); goto retry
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

inline revoke_in_peer(peer) {
  d_step {
#ifndef UNSAFE_PEERS_NOT_REVOKED
    peer_revoked[peer] = 1;
#endif
#ifndef MUTANT_PEER_POSITION_IGNORED
    if :: peer < GROUP_SIZE && peer_offset[peer] > required_offset -> required_offset = peer_offset[peer] :: else fi
#endif
  }
}

/* It is one of the peers, and asks the first four other members, of which one may be silent. They may include the owner. */
active proctype contender() {
  byte own_index, index, silent_index, request_count, required_offset;
  d_step { witness_revoked = 1; required_offset = witness_offset }
  atomic {
    select(own_index : 0 .. PEER_COUNT - 1);
    if
    :: request_count = GROUP_SIZE + 1; select(silent_index : 0 .. GROUP_SIZE + 1)
    :: request_count = GROUP_SIZE; select(silent_index : 0 .. GROUP_SIZE); owner_answered_revocation = 1
    :: request_count = GROUP_SIZE; silent_index = PEER_COUNT
    fi
  }
  revoke_in_peer(own_index);
  do
  :: request_count > 0 ->
     if
     :: index == own_index
     :: index != own_index && index == silent_index -> request_count--
     :: else -> revoke_in_peer(index); request_count--
     fi;
     index++
  :: else -> break
  od;
  atomic { successor_end = required_offset; assert(is_excused || acked <= successor_end) }
}
