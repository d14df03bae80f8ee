package io.epochstore.core.format.layout;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;

/** The stored form of a rule, which log operations and table rows share. */
public final class RuleCodec {
    private static final int HOLD = 1;
    private static final int DEFAULTS = 2;

    private RuleCodec() {}

    public static void writeRule(SegmentRule rule, BinaryWriter writer) {
        switch (rule) {
            case SegmentRule.Hold(SegmentRule.Key key, String reason) ->
                writer.writeByte(HOLD)
                        .writeString(key.holdName())
                        .writeString(key.name())
                        .writeBoolean(key.isPrefix())
                        .writeString(reason);
            case SegmentRule.Defaults(String prefix, RetentionPolicy retention, boolean deletesEmptySegments) ->
                writer.writeByte(DEFAULTS)
                        .writeString(prefix)
                        .writeVarLong(retention.maxAgeMillis())
                        .writeVarLong(retention.maxSizeBytes())
                        .writeBoolean(deletesEmptySegments);
        }
    }

    public static SegmentRule readRule(BinaryReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case HOLD ->
                new SegmentRule.Hold(
                        new SegmentRule.Key(reader.readString(), reader.readString(), reader.readBoolean()),
                        reader.readString());
            case DEFAULTS ->
                new SegmentRule.Defaults(
                        reader.readString(),
                        new RetentionPolicy(reader.readVarLong(), reader.readVarLong()),
                        reader.readBoolean());
            default -> throw reader.newUnknownTag("rule", tag);
        };
    }
}
