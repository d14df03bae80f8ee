package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the results of requests from stored segment ids to {@linkplain Lineage public} ones. Thread-safe.
 *
 * <p>A request names an outdated id as {@link Lineage#NO_SEGMENT_ID}, so it changes nothing and gets {@code SEGMENT_NOT_FOUND}.
 * A query then finds the specific error.
 *
 * @param lineage returns null until the container first serves
 * @param explainAbsences returns the error for each of several public ids that name no segment
 */
record PublicIds(
        Supplier<@Nullable Lineage> lineage,
        Function<List<Long>, CompletableFuture<Map<Long, ContainerException>>> explainAbsences) {
    /** Returns whether results need no conversion. */
    boolean areStoredIds() {
        Lineage known = lineage.get();
        return known != null && known.isRoot();
    }

    SegmentInfo convertInfo(SegmentInfo info) {
        return info.withSegmentId(getLineage().toPublicId(info.segmentId()));
    }

    <T> CompletableFuture<T> convertValue(CompletableFuture<T> result, UnaryOperator<T> convert) {
        return continueWith(
                result,
                value -> CompletableFuture.completedFuture(convert.apply(value)),
                CompletableFuture::failedFuture);
    }

    /** Converts the result of a request for the segment {@code publicId}. */
    <T> CompletableFuture<T> convertResult(long publicId, CompletableFuture<T> result, UnaryOperator<T> convert) {
        return continueWith(
                result,
                value -> CompletableFuture.completedFuture(convert.apply(value)),
                failure -> convertFailure(publicId, failure).thenCompose(CompletableFuture::failedFuture));
    }

    /** The result never fails. */
    CompletableFuture<ContainerException> convertFailure(long publicId, ContainerException failure) {
        return convertFailures(List.of(publicId), List.of(failure)).thenApply(List::getFirst);
    }

    /** Converts the outcomes of a batch whose items have {@code publicIds}. */
    <T> CompletableFuture<List<Outcome<T>>> convertOutcomes(
            List<Long> publicIds, CompletableFuture<List<Outcome<T>>> result) {
        return continueWith(result, outcomes -> convertOutcomes(publicIds, outcomes), CompletableFuture::failedFuture);
    }

    /** Calls {@code submit}, which replaces the ids in {@code appends}, and converts its result. */
    CompletableFuture<AppendResults> convertAppends(
            AppendColumns appends, Supplier<CompletableFuture<AppendResults>> submit) {
        if (areStoredIds()) {
            return submit.get();
        }
        long[] publicIds = IntStream.range(0, appends.getCount())
                .mapToLong(appends::getSegmentId)
                .toArray();
        return continueWith(
                submit.get(),
                results -> !results.hasFailures()
                        ? CompletableFuture.completedFuture(results)
                        : convertOutcomes(Longs.asList(publicIds), results.toOutcomes())
                                .thenApply(outcomes -> {
                                    IntStream.range(0, outcomes.size())
                                            .forEach(index -> results.setOutcome(index, outcomes.get(index)));
                                    return results;
                                }),
                CompletableFuture::failedFuture);
    }

    private <T> CompletableFuture<List<Outcome<T>>> convertOutcomes(List<Long> publicIds, List<Outcome<T>> outcomes) {
        List<Integer> failedIndexes = IntStream.range(0, outcomes.size())
                .filter(index -> outcomes.get(index) instanceof Outcome.Failure)
                .boxed()
                .toList();
        return convertFailures(
                        failedIndexes.stream().map(publicIds::get).toList(),
                        failedIndexes.stream()
                                .map(index -> ((Outcome.Failure<T>) outcomes.get(index)).toException())
                                .toList())
                .thenApply(failures -> {
                    List<Outcome<T>> converted = new ArrayList<>(outcomes);
                    for (int index = 0; index < failures.size(); index++) {
                        converted.set(failedIndexes.get(index), Outcome.Failure.of(failures.get(index)));
                    }
                    return converted;
                });
    }

    /** If the query fails, its retryable error replaces each {@code SEGMENT_NOT_FOUND}. */
    private CompletableFuture<List<ContainerException>> convertFailures(
            List<Long> publicIds, List<ContainerException> failures) {
        Lineage known = lineage.get();
        if (known == null || known.isRoot()) {
            return CompletableFuture.completedFuture(failures);
        }
        List<Long> absentIds = IntStream.range(0, failures.size())
                .filter(index -> failures.get(index).getCode() == ErrorCode.SEGMENT_NOT_FOUND)
                .mapToObj(publicIds::get)
                .distinct()
                .toList();
        CompletableFuture<Map<Long, ContainerException>> errors =
                absentIds.isEmpty() ? CompletableFuture.completedFuture(Map.of()) : explainAbsences.apply(absentIds);
        return errors.handle((errorsById, queryFailure) -> IntStream.range(0, failures.size())
                .mapToObj(index -> {
                    ContainerException failure = failures.get(index);
                    long publicId = publicIds.get(index);
                    if (failure.getCode() != ErrorCode.SEGMENT_NOT_FOUND) {
                        return replaceId(failure, known.toStoredId(publicId), publicId);
                    }
                    return queryFailure != null
                            ? (ContainerException) Futures.unwrap(queryFailure)
                            : errorsById.getOrDefault(publicId, failure);
                })
                .toList());
    }

    private static ContainerException replaceId(ContainerException failure, long storedId, long publicId) {
        return new ContainerException(
                failure.getCode(),
                String.valueOf(failure.getMessage())
                        .replaceAll("\\bsegment " + storedId + "\\b", "segment " + publicId),
                failure.getOffset(),
                failure.getNewSegmentId());
    }

    /** Unlike the methods of {@link CompletableFuture}, this does not wrap a failure. */
    private <T> CompletableFuture<T> continueWith(
            CompletableFuture<T> result,
            Function<T, CompletableFuture<T>> onValue,
            Function<ContainerException, CompletableFuture<T>> onRefusal) {
        if (areStoredIds()) {
            return result;
        }
        var converted = new CompletableFuture<T>();
        Futures.addCallback(
                result,
                value -> Futures.addCallback(
                        onValue.apply(value), converted::complete, converted::completeExceptionally),
                failure -> Futures.addCallback(
                        failure instanceof ContainerException refusal ? onRefusal.apply(refusal) : result,
                        converted::complete,
                        converted::completeExceptionally));
        return converted;
    }

    Lineage getLineage() {
        return requireNonNull(lineage.get(), "the container has not served");
    }
}
