package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.call.VersionCheck;
import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.v1.ChangeRulesRequest;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListRulesRequest;
import io.epochstore.protocol.v1.ListRulesResponse;
import io.epochstore.protocol.v1.ProtectionResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RuleDescription;
import io.epochstore.protocol.v1.RuleKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Manages legal holds and the defaults of prefixes. Thread-safe. Its futures behave like those of {@link EpochstoreClient}.
 *
 * <p>Every container stores the rules of a prefix, and a change succeeds only once all have applied it. After an {@link
 * OutcomeUnknownException} some may lack it, which the listings show: repeat the call.
 */
public final class RuleClient {
    /** A request has up to 256 changes, one of which may be a marker. */
    private static final int MAX_KEYS_PER_REQUEST = 255;

    private static final String MARKER_PREFIX = "epochstore-unfinished-hold/";

    private static final UnaryMethod<ChangeRulesRequest, ProtectionResponse> CHANGE = UnaryMethod.ofMutation(
                    ProtectionServiceGrpc.getChangeRulesMethod(), ProtectionResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<ListRulesRequest, ListRulesResponse> LIST =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getListRulesMethod(), ListRulesResponse::getError);

    private final OwnerCalls calls;

    /**
     * A hold on the existing and future segments of {@code selector}.
     *
     * @param missingContainerIds the containers in which it is not in force, after an interrupted change. An interrupted
     *     {@link #setHold} of several selectors also leaves an entry that all containers lack, whose prefix selects no segment
     */
    public record Hold(String holdName, SegmentSelector selector, String reason, List<Integer> missingContainerIds) {}

    /**
     * The defaults of a prefix. After an interrupted change, a prefix has one entry for each value.
     *
     * @param missingContainerIds the containers that have other defaults for this prefix, or none
     */
    public record Defaults(
            String prefix,
            RetentionPolicy retention,
            boolean deletesEmptySegments,
            List<Integer> missingContainerIds) {}

    RuleClient(OwnerCalls calls) {
        this.calls = calls;
    }

    /**
     * Refuses every truncation, deletion and erasure of the selected segments, and suspends their retention and the end of their
     * grace periods. A segment may be under several holds.
     *
     * @param holdName 1 to 255 bytes, such as a case number
     * @param reason at most 255 bytes
     */
    public CompletableFuture<Void> setHold(String holdName, List<SegmentSelector> selectors, String reason) {
        List<RuleKey> keys = toHoldKeys(holdName, selectors);
        BiConsumer<ChangeRulesRequest.Builder, RuleKey> addHold =
                (request, key) -> request.addRulesBuilder().setKey(key).setReason(reason);
        ListMultimap<Integer, ChangeRulesRequest.Builder> requests = createRequests(keys, addHold);
        if (keys.size() == 1 || requests.size() == 1) {
            return calls.toCallbackFuture(sendChanges(requests, this::sendRequest, /* hasEarlierEffect= */ false));
        }
        // A listing cannot show a selector that no container has received. So each container that gets a part of the
        // hold
        // keeps a marker until all have committed theirs.
        RuleKey marker = createMarker(holdName, keys);
        ListMultimap<Integer, ChangeRulesRequest.Builder> removals =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (int containerId : requests.keySet()) {
            requests.get(containerId)
                    .get(0)
                    .addRulesBuilder()
                    .setKey(marker)
                    .setReason("A change of %s segments and prefixes is unfinished; repeat it".formatted(keys.size()));
            removals.put(
                    containerId,
                    ChangeRulesRequest.newBuilder().setContainerId(containerId).addRemovedKeys(marker));
        }
        Function<ChangeRulesRequest.Builder, CompletableFuture<ProtectionResponse>> send = request -> {
            List<ChangeRulesRequest.Builder> batches = requests.get(request.getContainerId());
            return batches.get(batches.size() - 1).build().equals(request.build())
                    ? sendLastRequest(request, marker)
                    : sendRequest(request);
        };
        return calls.toCallbackFuture(sendChanges(requests, send, /* hasEarlierEffect= */ false)
                .thenCompose(unused -> sendChanges(removals, this::sendRequest, /* hasEarlierEffect= */ true)));
    }

    /** The marker gives way if it alone would exceed the container's limit of rules. */
    private CompletableFuture<ProtectionResponse> sendLastRequest(ChangeRulesRequest.Builder request, RuleKey marker) {
        return sendRequest(request).exceptionallyCompose(failure -> {
            if (!(failure instanceof RequestRefusedException refusal)
                    || refusal.getReason() != ErrorReason.INVALID_ARGUMENT) {
                return CompletableFuture.failedFuture(failure);
            }
            return sendRequest(request.clone()
                    .clearRules()
                    .addAllRules(Iterables.filter(
                            request.getRulesList(), rule -> !rule.getKey().equals(marker)))
                    .addRemovedKeys(marker));
        });
    }

    private CompletableFuture<ProtectionResponse> sendRequest(ChangeRulesRequest.Builder request) {
        return calls.sendRequest(request.getContainerId(), CHANGE, request.build());
    }

    /** Removes {@code selectors} from the hold. Each must equal one that was set; any other has no effect. */
    public CompletableFuture<Void> releaseHold(String holdName, List<SegmentSelector> selectors) {
        return changeRules(toHoldKeys(holdName, selectors), ChangeRulesRequest.Builder::addRemovedKeys);
    }

    /** Returns the holds of all containers, by name. */
    public CompletableFuture<List<Hold>> listHolds() {
        return listRules(
                /* selectsHolds= */ true,
                (rule, missingIds) -> new Hold(
                        rule.getKey().getHoldName(),
                        new SegmentSelector(
                                rule.getKey().getName(), rule.getKey().getIsPrefix()),
                        rule.getReason(),
                        missingIds));
    }

    /**
     * Replaces the defaults of {@code prefix}. Only those of a name's longest prefix apply to it.
     *
     * @param retention the policy of each segment that is created without one from now on
     * @param deletesEmptySegments whether any sealed segment, existing or future, is deleted once it retains no byte
     */
    public CompletableFuture<Void> setDefaults(String prefix, RetentionPolicy retention, boolean deletesEmptySegments) {
        return changeRules(
                List.of(toKey("", SegmentSelector.ofPrefix(prefix))),
                (request, key) -> request.addRulesBuilder()
                        .setKey(key)
                        .setRetention(retention.toMessage())
                        .setDeletesEmptySegments(deletesEmptySegments));
    }

    /** Removes the defaults of {@code prefix}. Existing segments keep their policies. */
    public CompletableFuture<Void> clearDefaults(String prefix) {
        return changeRules(
                List.of(toKey("", SegmentSelector.ofPrefix(prefix))), ChangeRulesRequest.Builder::addRemovedKeys);
    }

    /** Returns the defaults of all containers, by prefix. */
    public CompletableFuture<List<Defaults>> listDefaults() {
        return listRules(
                /* selectsHolds= */ false,
                (rule, missingIds) -> new Defaults(
                        rule.getKey().getName(),
                        new RetentionPolicy(
                                rule.getRetention().getMaxAgeMillis(),
                                rule.getRetention().getMaxSizeBytes()),
                        rule.getDeletesEmptySegments(),
                        missingIds));
    }

    private static List<RuleKey> toHoldKeys(String holdName, List<SegmentSelector> selectors) {
        checkArgument(!holdName.isEmpty(), "holdName is empty");
        checkArgument(!selectors.isEmpty(), "selectors is empty");
        OwnerCalls.checkEncodable("holdName", holdName);
        return selectors.stream()
                .distinct()
                .map(selector -> toKey(holdName, selector))
                .toList();
    }

    private static RuleKey toKey(String holdName, SegmentSelector selector) {
        return RuleKey.newBuilder()
                .setHoldName(holdName)
                .setName(selector.name())
                .setIsPrefix(selector.isPrefix())
                .build();
    }

    private List<Integer> listContainerIds(RuleKey key) {
        return calls.listContainerIds(key.getName(), key.getIsPrefix());
    }

    /** Only a call with the same {@code keys}, in any order, removes the marker. */
    private static RuleKey createMarker(String holdName, List<RuleKey> keys) {
        HashCode digest = Hashing.combineUnordered(
                Lists.transform(keys, key -> Hashing.farmHashFingerprint64().hashBytes(key.toByteArray())));
        return toKey(holdName, SegmentSelector.ofPrefix(MARKER_PREFIX + digest));
    }

    private static boolean isMarker(RuleKey key) {
        return !key.getHoldName().isEmpty()
                && key.getIsPrefix()
                && key.getName().startsWith(MARKER_PREFIX);
    }

    private CompletableFuture<Void> changeRules(
            List<RuleKey> keys, BiConsumer<ChangeRulesRequest.Builder, RuleKey> addChange) {
        return calls.toCallbackFuture(
                sendChanges(createRequests(keys, addChange), this::sendRequest, /* hasEarlierEffect= */ false));
    }

    /** Returns the requests of each container. */
    private ListMultimap<Integer, ChangeRulesRequest.Builder> createRequests(
            List<RuleKey> keys, BiConsumer<ChangeRulesRequest.Builder, RuleKey> addChange) {
        ListMultimap<Integer, RuleKey> keysByContainer =
                MultimapBuilder.treeKeys().arrayListValues().build();
        keys.forEach(key -> listContainerIds(key).forEach(containerId -> keysByContainer.put(containerId, key)));
        ListMultimap<Integer, ChangeRulesRequest.Builder> requests =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (int containerId : keysByContainer.keySet()) {
            for (List<RuleKey> batch : Lists.partition(keysByContainer.get(containerId), MAX_KEYS_PER_REQUEST)) {
                ChangeRulesRequest.Builder request =
                        ChangeRulesRequest.newBuilder().setContainerId(containerId);
                batch.forEach(key -> addChange.accept(request, key));
                requests.put(containerId, request);
            }
        }
        return requests;
    }

    private CompletableFuture<Void> sendChanges(
            ListMultimap<Integer, ChangeRulesRequest.Builder> requests,
            Function<ChangeRulesRequest.Builder, CompletableFuture<ProtectionResponse>> send,
            boolean hasEarlierEffect) {
        NavigableMap<Integer, EpochstoreException> failures = new ConcurrentSkipListMap<>();
        AtomicBoolean hasEffect = new AtomicBoolean(hasEarlierEffect);
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int containerId : requests.keySet()) {
            // Concurrent requests to one container would outdate each other's version.
            CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
            for (ChangeRulesRequest.Builder request : requests.get(containerId)) {
                previous = previous.thenCompose(unused -> send.apply(request)).thenRun(() -> hasEffect.set(true));
            }
            results.add(previous.exceptionally(failure -> {
                failures.put(containerId, (EpochstoreException) requireNonNull(failure.getCause()));
                return null;
            }));
        }
        return OwnerCalls.collectResults(results).thenRun(() -> throwIfIncomplete(failures, hasEffect.get()));
    }

    private static void throwIfIncomplete(NavigableMap<Integer, EpochstoreException> failures, boolean hasEffect) {
        if (failures.isEmpty()) {
            return;
        }
        EpochstoreException first = failures.firstEntry().getValue();
        if (!hasEffect && failures.values().stream().noneMatch(OutcomeUnknownException.class::isInstance)) {
            throw first;
        }
        throw new OutcomeUnknownException(new UnavailableException(
                "the change is only partly applied: containers %s may lack it. Repeat it. The first failure: %s"
                        .formatted(failures.keySet(), first.getMessage()),
                first));
    }

    private <T> CompletableFuture<List<T>> listRules(
            boolean selectsHolds, BiFunction<RuleDescription, List<Integer>, T> convert) {
        List<CompletableFuture<ListRulesResponse>> responses = calls.listContainerIds().stream()
                .map(containerId -> calls.sendRequest(
                        containerId,
                        LIST,
                        ListRulesRequest.newBuilder()
                                .setContainerId(containerId)
                                .build()))
                .toList();
        return calls.toCallbackFuture(OwnerCalls.collectResults(responses).thenApply(lists -> {
            Map<RuleDescription, Set<Integer>> containersByRule = new LinkedHashMap<>();
            // Holds that differ only in their reason have the same effect.
            Map<RuleKey, RuleDescription> firstHolds = new HashMap<>();
            for (int containerId = 0; containerId < lists.size(); containerId++) {
                for (RuleDescription rule : lists.get(containerId).getRulesList()) {
                    if (rule.getKey().getHoldName().isEmpty() != selectsHolds) {
                        RuleDescription value =
                                selectsHolds ? firstHolds.computeIfAbsent(rule.getKey(), key -> rule) : rule;
                        containersByRule
                                .computeIfAbsent(value, unused -> new HashSet<>())
                                .add(containerId);
                    }
                }
            }
            return containersByRule.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(Comparator.comparing(
                            RuleDescription::getKey,
                            Comparator.comparing(RuleKey::getHoldName).thenComparing(RuleKey::getName))))
                    .map(entry -> convert.apply(
                            entry.getKey(),
                            listContainerIds(entry.getKey().getKey()).stream()
                                    .filter(containerId ->
                                            isMarker(entry.getKey().getKey())
                                                    || !entry.getValue().contains(containerId))
                                    .toList()))
                    .toList();
        }));
    }
}
