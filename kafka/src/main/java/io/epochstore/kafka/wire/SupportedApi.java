package io.epochstore.kafka.wire;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** The requests that a node serves. The maximum versions identify topics by name, which needs no lookup by id. */
public enum SupportedApi {
    PRODUCE(ApiKeys.PRODUCE, 12),
    FETCH(ApiKeys.FETCH, 12),
    LIST_OFFSETS(ApiKeys.LIST_OFFSETS, 6),
    OFFSET_FOR_LEADER_EPOCH(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 4),
    METADATA(ApiKeys.METADATA, 12),
    FIND_COORDINATOR(ApiKeys.FIND_COORDINATOR, 4),
    INIT_PRODUCER_ID(ApiKeys.INIT_PRODUCER_ID, 4),
    CREATE_TOPICS(ApiKeys.CREATE_TOPICS, 7),
    DELETE_TOPICS(ApiKeys.DELETE_TOPICS, 5),
    CREATE_PARTITIONS(ApiKeys.CREATE_PARTITIONS, 3),
    DESCRIBE_CONFIGS(ApiKeys.DESCRIBE_CONFIGS, 4),
    ALTER_CONFIGS(ApiKeys.ALTER_CONFIGS, 2),
    INCREMENTAL_ALTER_CONFIGS(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 1),
    DESCRIBE_CLUSTER(ApiKeys.DESCRIBE_CLUSTER, 1),
    JOIN_GROUP(ApiKeys.JOIN_GROUP, 9),
    SYNC_GROUP(ApiKeys.SYNC_GROUP, 5),
    HEARTBEAT(ApiKeys.HEARTBEAT, 4),
    LEAVE_GROUP(ApiKeys.LEAVE_GROUP, 5),
    CONSUMER_GROUP_HEARTBEAT(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1),
    OFFSET_COMMIT(ApiKeys.OFFSET_COMMIT, 9),
    OFFSET_FETCH(ApiKeys.OFFSET_FETCH, 9),
    OFFSET_DELETE(ApiKeys.OFFSET_DELETE, 0),
    LIST_GROUPS(ApiKeys.LIST_GROUPS, 5),
    DESCRIBE_GROUPS(ApiKeys.DESCRIBE_GROUPS, 6),
    CONSUMER_GROUP_DESCRIBE(ApiKeys.CONSUMER_GROUP_DESCRIBE, 1),
    DELETE_GROUPS(ApiKeys.DELETE_GROUPS, 2),
    API_VERSIONS(ApiKeys.API_VERSIONS, 4),
    SASL_HANDSHAKE(ApiKeys.SASL_HANDSHAKE, 1),
    SASL_AUTHENTICATE(ApiKeys.SASL_AUTHENTICATE, 2);

    private static final ImmutableMap<Short, SupportedApi> BY_ID =
            Maps.uniqueIndex(Arrays.asList(values()), api -> api.key.id);

    @SuppressWarnings("ImmutableEnumChecker") // Its constants do not change.
    private final ApiKeys key;

    private final short maxVersion;

    SupportedApi(ApiKeys key, int maxVersion) {
        this.key = key;
        this.maxVersion = (short) maxVersion;
    }

    static Optional<SupportedApi> findById(short id) {
        return Optional.ofNullable(BY_ID.get(id));
    }

    static ApiVersionsResponseData describeVersions() {
        var response = new ApiVersionsResponseData();
        for (SupportedApi api : values()) {
            response.apiKeys()
                    .add(new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(api.key.id)
                            // librdkafka compresses only for a broker that lists version 0 of Produce.
                            .setMinVersion(api == PRODUCE ? 0 : api.key.oldestVersion())
                            .setMaxVersion(api.maxVersion));
        }
        return response;
    }

    ApiKeys getKey() {
        return key;
    }

    public short getId() {
        return key.id;
    }

    /** Returns whether a coordinator serves the request, so that a client expects a coordinator's errors. */
    public boolean isGroupRequest() {
        return compareTo(JOIN_GROUP) >= 0 && compareTo(DELETE_GROUPS) <= 0;
    }

    public String getName() {
        return key.name;
    }

    boolean supportsVersion(short version) {
        return version >= key.oldestVersion() && version <= maxVersion;
    }

    /** Returns whether the request precedes authentication. */
    boolean isHandshake() {
        return this == API_VERSIONS || this == SASL_HANDSHAKE || this == SASL_AUTHENTICATE;
    }
}
