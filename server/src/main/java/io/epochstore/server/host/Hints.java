package io.epochstore.server.host;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.protocol.v1.peer.EpochPosition;

/** Converts takeover hints to and from their wire form. */
final class Hints {
    private Hints() {}

    static TakeoverHint toHint(EpochPosition position) {
        return new TakeoverHint(position.getEpoch(), position.getJournalOffset(), position.getLogOffset());
    }

    static EpochPosition toPosition(TakeoverHint hint) {
        return EpochPosition.newBuilder()
                .setEpoch(hint.epoch())
                .setJournalOffset(hint.journalOffset())
                .setLogOffset(hint.logOffset())
                .build();
    }
}
