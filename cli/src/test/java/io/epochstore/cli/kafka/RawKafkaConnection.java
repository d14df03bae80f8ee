package io.epochstore.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends the requests that no client would, such as a retry of an acknowledged batch. */
final class RawKafkaConnection implements AutoCloseable {
    private static final short TOPIC_VERSION = 5;
    private static final int TOPIC_TIMEOUT_MILLIS = 120_000;
    private static final short PRODUCE_VERSION = 9;

    private final Socket socket;
    private int nextCorrelationId;

    RawKafkaConnection(Socket socket) {
        this.socket = socket;
    }

    static RawKafkaConnection connect(String address) throws IOException {
        return connect(address, SocketFactory.getDefault());
    }

    static RawKafkaConnection connect(String address, SocketFactory sockets) throws IOException {
        HostAndPort parsed = HostAndPort.fromString(address);
        return new RawKafkaConnection(sockets.createSocket(parsed.getHost(), parsed.getPort()));
    }

    static RawKafkaConnection connectToLeader(KafkaClients clients, TopicPartition partition) throws IOException {
        try (var consumer = clients.createConsumer(List.of(partition), Map.of())) {
            // A new leader answers only after its takeover.
            var _ = consumer.endOffsets(List.of(partition));
            Node leader = consumer.partitionsFor(partition.topic()).stream()
                    .filter(info -> info.partition() == partition.partition())
                    .findFirst()
                    .orElseThrow()
                    .leader();
            return new RawKafkaConnection(new Socket(leader.host(), leader.port()));
        }
    }

    static MemoryRecords createBatch(long producerId, int epoch, int baseSequence, String... values) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId,
                (short) epoch,
                baseSequence,
                Arrays.stream(values)
                        .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)))
                        .toArray(SimpleRecord[]::new));
    }

    /** Returns the base offset, or the name of the error. */
    String produceBatch(TopicPartition partition, MemoryRecords batch) throws IOException {
        sendProduce(partition, batch);
        return receiveProduceResult();
    }

    /** Like {@link #produceBatch}, but resends the batch once after {@code NOT_ENOUGH_REPLICAS}, as a client does. */
    String produceBatchWithRetry(TopicPartition partition, MemoryRecords batch) throws IOException {
        String result = produceBatch(partition, batch);
        return result.equals(Errors.NOT_ENOUGH_REPLICAS.name()) ? produceBatch(partition, batch) : result;
    }

    void sendProduce(TopicPartition partition, MemoryRecords batch) throws IOException {
        sendProduce(List.of(partition), batch);
    }

    /** Sends {@code batch} to each of {@code partitions}, which belong to one topic. */
    void sendProduce(List<TopicPartition> partitions, MemoryRecords batch) throws IOException {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(partitions.getFirst().topic())
                        .setPartitionData(partitions.stream()
                                .map(partition -> new ProduceRequestData.PartitionProduceData()
                                        .setIndex(partition.partition())
                                        .setRecords(batch))
                                .toList()));
        sendBytes(encodeRequest(request, PRODUCE_VERSION));
    }

    String receiveProduceResult() throws IOException {
        return receiveProduceResults().getFirst();
    }

    List<String> receiveProduceResults() throws IOException {
        return new ProduceResponseData(receiveResponse(ApiKeys.PRODUCE, PRODUCE_VERSION), PRODUCE_VERSION)
                .responses().iterator().next().partitionResponses().stream()
                        .map(answer -> answer.errorCode() == 0
                                ? Long.toString(answer.baseOffset())
                                : Errors.forCode(answer.errorCode()).name())
                        .toList();
    }

    /** States the client's library, as its first request does. */
    void declareSoftware(String name) throws IOException {
        short version = 3;
        sendBytes(encodeRequest(
                new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("1"), version));
        var _ = receiveResponse(ApiKeys.API_VERSIONS, version);
    }

    /** Sends {@code message} in an exchange of SASL PLAIN. */
    Errors authenticate(byte[] message) throws IOException {
        short version = 1;
        sendBytes(encodeRequest(new SaslHandshakeRequestData().setMechanism("PLAIN"), version));
        var _ = receiveResponse(ApiKeys.SASL_HANDSHAKE, version);
        sendBytes(encodeRequest(new SaslAuthenticateRequestData().setAuthBytes(message), version));
        return Errors.forCode(
                new SaslAuthenticateResponseData(receiveResponse(ApiKeys.SASL_AUTHENTICATE, version), version)
                        .errorCode());
    }

    Errors createTopic(String name) throws IOException {
        CreateTopicsRequestData request = new CreateTopicsRequestData().setTimeoutMs(TOPIC_TIMEOUT_MILLIS);
        request.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName(name)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) 1));
        sendBytes(encodeRequest(request, TOPIC_VERSION));
        return Errors.forCode(
                new CreateTopicsResponseData(receiveResponse(ApiKeys.CREATE_TOPICS, TOPIC_VERSION), TOPIC_VERSION)
                        .topics()
                        .iterator()
                        .next()
                        .errorCode());
    }

    void sendTopicDeletion(String name) throws IOException {
        sendBytes(encodeRequest(
                new DeleteTopicsRequestData().setTopicNames(List.of(name)).setTimeoutMs(TOPIC_TIMEOUT_MILLIS),
                TOPIC_VERSION));
    }

    Errors deleteTopic(String name) throws IOException {
        sendTopicDeletion(name);
        return Errors.forCode(
                new DeleteTopicsResponseData(receiveResponse(ApiKeys.DELETE_TOPICS, TOPIC_VERSION), TOPIC_VERSION)
                        .responses()
                        .iterator()
                        .next()
                        .errorCode());
    }

    ListOffsetsPartitionResponse requestEndOffset(TopicPartition partition, int leaderEpoch) throws IOException {
        var response = (ListOffsetsResponseData) callApi(new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(partition.partition())
                                .setCurrentLeaderEpoch(leaderEpoch)
                                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))))));
        return response.topics().getFirst().partitions().getFirst();
    }

    /** Commits without being a member. */
    Errors commitOffset(String groupId, TopicPartition partition, long offset) throws IOException {
        short version = ApiKeys.OFFSET_COMMIT.oldestVersion();
        sendBytes(encodeRequest(
                new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setTopics(List.of(new OffsetCommitRequestTopic()
                                .setName(partition.topic())
                                .setPartitions(List.of(new OffsetCommitRequestPartition()
                                        .setPartitionIndex(partition.partition())
                                        .setCommittedOffset(offset))))),
                version));
        return Errors.forCode(new OffsetCommitResponseData(receiveResponse(ApiKeys.OFFSET_COMMIT, version), version)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }

    /** Sends {@code request} in the newest version that the node supports, and returns the response. */
    ApiMessage callApi(ApiMessage request) throws IOException {
        short firstVersion = 0;
        sendBytes(encodeRequest(new ApiVersionsRequestData(), firstVersion));
        short version = new ApiVersionsResponseData(receiveResponse(ApiKeys.API_VERSIONS, firstVersion), firstVersion)
                .apiKeys()
                .find(request.apiKey())
                .maxVersion();
        sendBytes(encodeRequest(request, version));
        ApiKeys api = ApiKeys.forId(request.apiKey());
        ApiMessage response = api.messageType.newResponse();
        response.read(receiveResponse(api, version), version);
        return response;
    }

    /** Returns the body of the next response. */
    ByteBufferAccessor receiveResponse(ApiKeys api, short version) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        var reader = new ByteBufferAccessor(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        var _ = new ResponseHeaderData(reader, api.responseHeaderVersion(version));
        return reader;
    }

    byte[] encodeRequest(ApiMessage body, short version) {
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(body.apiKey())
                .setRequestApiVersion(version)
                .setCorrelationId(nextCorrelationId++)
                .setClientId("test");
        ByteBuffer bytes = RequestUtils.serialize(
                header, ApiKeys.forId(body.apiKey()).requestHeaderVersion(version), body, version);
        return ByteBuffer.allocate(Integer.BYTES + bytes.remaining())
                .putInt(bytes.remaining())
                .put(bytes)
                .array();
    }

    void setReadTimeout(Duration timeout) throws IOException {
        socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Waits for a response or for the end of the connection, and returns whether it was the end. */
    boolean isClosedByPeer() {
        try {
            return socket.getInputStream().read() < 0;
        } catch (IOException _) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
