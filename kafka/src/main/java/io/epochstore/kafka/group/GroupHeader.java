package io.epochstore.kafka.group;

import com.google.common.base.Ascii;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import java.util.Optional;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;

/**
 * The attribute of a group's segment. It lets a listing describe a group without its log.
 *
 * @param snapshotPosition the position of the latest append that holds all records
 */
record GroupHeader(long snapshotPosition, Summary summary) {
    static final AttributeKey KEY = new AttributeKey(1, 0);

    private static final int MAX_PROTOCOL_TYPE_LENGTH = 256;

    /** What {@code ListGroups} states. */
    record Summary(String type, String state, String protocolType) {
        static Summary fromListing(ListedGroup group) {
            return new Summary(
                    group.groupType(),
                    group.groupState(),
                    Ascii.truncate(group.protocolType(), MAX_PROTOCOL_TYPE_LENGTH, ""));
        }

        ListedGroup toListing(String groupId) {
            return new ListedGroup()
                    .setGroupId(groupId)
                    .setGroupType(type)
                    .setGroupState(state)
                    .setProtocolType(protocolType);
        }
    }

    /** Returns empty for a segment without an append. */
    static Optional<GroupHeader> decode(AttributeScan scan) {
        return scan.findFirstValue().map(value -> {
            var reader = new BinaryReader(scan.segment().name(), value.toByteArray());
            return new GroupHeader(
                    reader.readLong(), new Summary(reader.readString(), reader.readString(), reader.readString()));
        });
    }

    AttributeValue encode() {
        return AttributeValue.wrap(new BinaryWriter()
                .writeLong(snapshotPosition)
                .writeString(summary.type())
                .writeString(summary.state())
                .writeString(summary.protocolType())
                .toByteArray());
    }
}
