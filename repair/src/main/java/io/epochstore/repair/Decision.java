package io.epochstore.repair;

import io.epochstore.core.api.Attribute;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** An operator's answer to what a repair could not prove. It commits like a repair, and only in an undamaged container. */
public sealed interface Decision {
    /** The ways to end a suspension. */
    enum Action {
        /** Makes the stored length final. */
        SEAL,
        DELETE,
        /** Accepts mutations again. A segment whose appends are unproved gets a new id, since its offsets may be used twice. */
        REOPEN
    }

    /**
     * Ends the suspension of each segment whose name {@code isSelected}.
     *
     * @param keepsRetention whether the last known retention policy stays, although it may be outdated
     * @param attributeRevisions by segment name, the replacement of each attribute of a segment on whose attributes nodes act
     */
    record Resolve(
            Predicate<String> isSelected,
            Action action,
            boolean keepsRetention,
            Map<String, UnaryOperator<Attribute>> attributeRevisions)
            implements Decision {
        public Resolve(Predicate<String> isSelected, Action action, boolean keepsRetention) {
            this(isSelected, action, keepsRetention, Map.of());
        }
    }

    /** Makes a suspended segment of each stored id in lost+found that {@code isSelected}, and whose bytes have proved offsets. */
    record Adopt(LongPredicate isSelected) implements Decision {}

    /**
     * Lets the collector delete what repairs have pinned. It is refused while a segment is suspended.
     *
     * @param discardsLostAndFound without it, the release is also refused while lost+found has an entry
     */
    record Release(boolean discardsLostAndFound) implements Decision {}
}
