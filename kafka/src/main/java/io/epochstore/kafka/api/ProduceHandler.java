package io.epochstore.kafka.api;

import io.epochstore.kafka.batch.BatchValidator;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.partition.AppendReceipt;
import io.epochstore.kafka.partition.BatchMemory;
import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.ProducerRetries;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.kafka.wire.ProtocolViolationException;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiError;

/** Serves {@code Produce}. It returns once the batches are queued, so the requests of a connection share commits. */
record ProduceHandler(BrokerContext context) {
    /** Extends the timeout for the validation of a request's batches, which bounds its processor time: each can take most of a second. */
    private static final Duration VALIDATION_ALLOWANCE = Duration.ofSeconds(2);

    /** What the batches of one request share. Neither their wait for memory nor their validation starts after {@code deadline}. */
    private record Produce(
            Request request,
            ProduceRequestData body,
            TopicResolver resolver,
            ProduceAdmission admission,
            Deadline deadline) {}

    CompletableFuture<Optional<ApiMessage>> handleRequest(Request request) {
        request.getSession().metadataRedirection().recordProduce();
        var admission = new ProduceAdmission(context, request);
        return admission
                .admitBody()
                .map(body -> appendBatches(request, body, admission))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<Optional<ApiMessage>> appendBatches(
            Request request, ProduceRequestData body, ProduceAdmission admission) {
        var resolver = new TopicResolver(
                context,
                request,
                Permission.WRITE,
                TopicResolver.findMaxPartitionIndexes(
                        body.topicData(),
                        TopicProduceData::name,
                        topic -> topic.partitionData().stream().mapToInt(PartitionProduceData::index)));
        Duration timeout = BrokerContext.clampTimeout(body.timeoutMs());
        var produce = new Produce(
                request, body, resolver, admission, BrokerContext.createDeadline(timeout.plus(VALIDATION_ALLOWANCE)));
        var response = new ProduceResponseData();
        List<CompletableFuture<AppendReceipt>> appends = new ArrayList<>();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (TopicProduceData topic : body.topicData()) {
            TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
            response.responses().add(topicResponse);
            for (PartitionProduceData partition : topic.partitionData()) {
                PartitionProduceResponse answer = new PartitionProduceResponse().setIndex(partition.index());
                topicResponse.partitionResponses().add(answer);
                if (!appends.isEmpty()) {
                    context.environment().scheduler().yieldThread();
                }
                appends.add(startAppend(produce, topic.name(), partition));
                answers.add(appends.getLast()
                        .handle((receipt, failure) -> failure == null
                                ? answer.setBaseOffset(receipt.baseOffset())
                                        .setLogAppendTimeMs(receipt.logAppendTimeMillis())
                                : setError(
                                        answer,
                                        context.mapPartitionFailure(request, topic.name(), Futures.unwrap(failure)))));
            }
        }
        CompletableFuture<Void> completion = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
        request.getSession().produceWindow().addRequest(completion);
        failAfterTimeout(request, timeout, appends, completion);
        return completion.thenApply(_ -> {
            if (body.acks() != 0) {
                return Optional.of(response);
            }
            if (appends.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
                // Only the end of its connection makes such a producer look for another leader.
                throw new ProtocolViolationException("a produce request without acknowledgements failed");
            }
            return Optional.empty();
        });
    }

    private CompletableFuture<AppendReceipt> startAppend(Produce produce, String topicName, PartitionProduceData data) {
        Request request = produce.request();
        ByteBuf records = request.getRecordBytes(data.records());
        var header = new BatchView(records, records.readerIndex());
        if (records.readableBytes() < BatchView.HEADER_BYTES || header.getProducerId() == BatchView.NO_PRODUCER_ID) {
            return submitBatch(produce, topicName, data, /* isOldest= */ false);
        }
        ProducerRetries retries = request.getSession().producerRetries();
        var key = new ProducerRetries.Key(topicName, data.index(), header.getProducerId(), header.getProducerEpoch());
        int sequence = header.getBaseSequence();
        boolean isOldest = retries.recordArrival(key, sequence);
        CompletableFuture<AppendReceipt> result = submitBatch(produce, topicName, data, isOldest);
        var answer = new CompletableFuture<AppendReceipt>();
        Futures.addCallback(
                result,
                receipt -> {
                    retries.recordSuccess(key, sequence);
                    answer.complete(receipt);
                },
                failure -> answer.completeExceptionally(retries.recordFailure(key, sequence, isOldest, failure)));
        // A timeout drops the batch if it is still queued.
        Futures.addCallback(answer, _ -> {}, result::completeExceptionally);
        return answer;
    }

    private CompletableFuture<AppendReceipt> submitBatch(
            Produce produce, String topicName, PartitionProduceData data, boolean isOldest) {
        Request request = produce.request();
        ProduceRequestData body = produce.body();
        TopicResolver resolver = produce.resolver();
        try {
            if (body.transactionalId() != null) {
                throw CoordinatorHandler.newTransactionRefusal();
            }
            if (body.acks() < -1 || body.acks() > 1) {
                throw new InvalidRequiredAcksException("acks is " + body.acks() + "; expected -1, 0 or 1");
            }
            Partition partition = resolver.getPartition(topicName, data.index());
            if (produce.deadline().isExpired() || request.getAbortion().isDone()) {
                throw new TimeoutException("the request ended before the batch was validated");
            }
            Runnable yieldThread = context.environment().scheduler()::yieldThread;
            TopicConfig config = resolver.getTopic(topicName).config();
            BatchView batch = BatchValidator.validateBatch(
                    request.getRecordBytes(data.records()),
                    config.getMaxMessageBytes(),
                    config.usesLogAppendTime()
                            ? OptionalLong.of(context.environment().clock().currentTimeMillis())
                            : OptionalLong.empty(),
                    request.getSession().requests(),
                    yieldThread);
            BatchMemory memory = produce.admission().reserveBatch(batch.getSizeBytes(), produce.deadline());
            request.getSession().produceWindow().addBatch(partition);
            return partition.getWriter().appendBatch(batch, isOldest, memory);
        } catch (RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    /** A batch that has reached its container can still commit afterwards, and its retry is then recognized. */
    private static void failAfterTimeout(
            Request request,
            Duration timeout,
            List<CompletableFuture<AppendReceipt>> appends,
            CompletableFuture<Void> completion) {
        Futures.addListener(
                CompletableFuture.anyOf(completion, request.getAbortion())
                        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS),
                () -> {
                    if (!completion.isDone()) {
                        var failure = new TimeoutException("the batch was not durable within the request's timeout");
                        appends.reversed().forEach(append -> append.completeExceptionally(failure));
                    }
                });
    }

    private static PartitionProduceResponse setError(PartitionProduceResponse answer, ApiError error) {
        return answer.setErrorCode(error.error().code())
                .setErrorMessage(error.message())
                .setBaseOffset(-1);
    }
}
