package io.epochstore.kafka.api;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import io.epochstore.core.api.KafkaSegments;
import io.epochstore.kafka.group.GroupNames;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import java.util.Arrays;
import org.apache.kafka.common.acl.AclOperation;

/** States a caller's grants as Kafka's bit fields of authorized operations. */
record AuthorizedOperations(Request request) {
    int encodeForTopic(String name) {
        String prefix = Topic.getGrantPrefix(name);
        return encodeIfPermitted(Permission.DESCRIBE, prefix, DESCRIBE, DESCRIBE_CONFIGS)
                | encodeIfPermitted(Permission.READ, prefix, READ)
                | encodeIfPermitted(Permission.WRITE, prefix, WRITE, CREATE)
                | encodeIfPermitted(Permission.ADMINISTER, prefix, DELETE, ALTER, ALTER_CONFIGS);
    }

    int encodeForGroup(String groupId) {
        String prefix = GroupNames.getGrantPrefix(groupId);
        return encodeIfPermitted(Permission.DESCRIBE, prefix, DESCRIBE)
                | encodeIfPermitted(Permission.READ, prefix, READ)
                | encodeIfPermitted(Permission.ADMINISTER, prefix, DELETE);
    }

    /** Every caller may describe the cluster, and none can alter it. */
    int encodeForCluster() {
        return encodeOperations(DESCRIBE)
                | encodeIfPermitted(Permission.WRITE, KafkaSegments.PARTITION_PREFIX, CREATE)
                | (request.getSession().caller().hasSegmentPermission(Permission.WRITE)
                        ? encodeOperations(IDEMPOTENT_WRITE)
                        : 0);
    }

    private int encodeIfPermitted(Permission permission, String prefix, AclOperation... operations) {
        return request.hasPermission(permission, prefix) ? encodeOperations(operations) : 0;
    }

    private static int encodeOperations(AclOperation... operations) {
        return Arrays.stream(operations)
                .mapToInt(operation -> 1 << operation.code())
                .sum();
    }
}
