package io.epochstore.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.PercentEscaper;
import io.epochstore.core.api.Limits;
import java.net.URLDecoder;
import java.util.Optional;
import org.apache.kafka.common.errors.InvalidGroupIdException;

/** The names that derive from a group's id. */
public final class GroupNames {
    static final String SEGMENT_PREFIX = "kafka-internal/groups/";

    /** No topic name contains {@code @}. */
    private static final String GRANT_PREFIX = "kafka/@";

    private static final int MAX_ESCAPED_LENGTH = Limits.MAX_NAME_BYTES - SEGMENT_PREFIX.length();
    private static final PercentEscaper ESCAPER = new PercentEscaper("-_.:@", /* plusForSpace= */ false);

    private GroupNames() {}

    /** Returns the name prefix on which a caller needs a grant for the group. */
    public static String getGrantPrefix(String groupId) {
        return GRANT_PREFIX + ESCAPER.escape(groupId) + "/";
    }

    /** Throws {@link InvalidGroupIdException} for an id that is empty or too long. */
    public static String getSegmentName(String groupId) {
        String escapedId = ESCAPER.escape(groupId);
        if (escapedId.isEmpty() || escapedId.length() > MAX_ESCAPED_LENGTH) {
            throw new InvalidGroupIdException("the percent-encoded group id has %d characters; expected 1 to %d"
                    .formatted(escapedId.length(), MAX_ESCAPED_LENGTH));
        }
        return SEGMENT_PREFIX + escapedId;
    }

    /** Returns empty for a segment that is no group's, such as a copy that an operator has restored under another name. */
    static Optional<String> findGroupId(String segmentName) {
        try {
            return Optional.of(URLDecoder.decode(segmentName.substring(SEGMENT_PREFIX.length()), UTF_8))
                    .filter(groupId -> getSegmentName(groupId).equals(segmentName));
        } catch (IllegalArgumentException | InvalidGroupIdException _) {
            return Optional.empty();
        }
    }
}
