package io.epochstore.core.api;

/** A setting for the existing and future segments that have a name, or a prefix of one. */
public sealed interface SegmentRule {
    Key key();

    /**
     * Identifies a rule, and selects its segments.
     *
     * @param holdName distinguishes the holds on the same segments; empty for {@link Defaults}
     */
    record Key(String holdName, String name, boolean isPrefix) {
        /**
         * A prefix selects internal segments only if it is itself internal, because nodes must truncate and delete them. A hold on a long
         * Kafka topic selects all topics whose names are cut alike.
         */
        public boolean selects(String segmentName) {
            if (isPrefix && !holdName.isEmpty() && KafkaSegments.matchesUncutName(segmentName, name)) {
                return true;
            }
            return isPrefix
                    ? segmentName.startsWith(name)
                            && segmentName.startsWith(NameScope.INTERNAL_PREFIX)
                                    == name.startsWith(NameScope.INTERNAL_PREFIX)
                    : segmentName.equals(name);
        }
    }

    /** Refuses every removal of the selected segments' bytes. */
    record Hold(Key key, String reason) implements SegmentRule {}

    /**
     * The settings of a prefix. Only those of a name's longest prefix apply.
     *
     * @param retention the policy of a segment that is created without one
     * @param deletesEmptySegments whether a sealed segment is deleted once it retains no byte
     */
    record Defaults(String prefix, RetentionPolicy retention, boolean deletesEmptySegments) implements SegmentRule {
        @Override
        public Key key() {
            return new Key("", prefix, /* isPrefix= */ true);
        }
    }
}
