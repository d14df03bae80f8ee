package io.epochstore.core.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerQuorumTest {
    private final List<CompletableFuture<Map<Integer, WitnessRecord>>> responses = new ArrayList<>();

    private PeerQuorum createQuorum(int peerCount) {
        return new PeerQuorum(new WitnessPeers() {
            @Override
            public List<Peer> listPeers(int maxCount) {
                return IntStream.range(0, Math.min(peerCount, maxCount))
                        .<Peer>mapToObj(_ -> (_, _) -> {
                            responses.add(new CompletableFuture<>());
                            return responses.getLast();
                        })
                        .toList();
            }

            @Override
            public TakeoverHint getAssignedPosition(int containerId) {
                return TakeoverHint.NONE;
            }
        });
    }

    @Test
    void majorityOfAllMembersNeedsNoResponseFromTheGroup() {
        CompletableFuture<Boolean> result = createQuorum(6).sendToMajority(0, Map.of(), _ -> {});
        responses.subList(0, 3).forEach(response -> response.completeExceptionally(new IllegalStateException()));
        responses.subList(3, 5).forEach(response -> response.complete(Map.of()));
        assertThat(result).isNotDone();

        responses.get(5).complete(Map.of());

        assertThat(result).isCompletedWithValue(true);
    }

    /** The last peer may be the contender, and only the first three may have its revocation. */
    @ParameterizedTest
    @ValueSource(ints = {8, 9, 59})
    void majorityWithoutFourPeersNeedsTwoOfTheFirstFour(int peerCount) {
        CompletableFuture<Boolean> result = createQuorum(peerCount).sendToMajority(0, Map.of(), _ -> {});
        responses.subList(3, peerCount - 1).forEach(response -> response.complete(Map.of()));
        assertThat(result).isNotDone();

        responses.get(2).complete(Map.of());

        assertThat(result).isCompletedWithValue(true);
    }

    private int countRequiredResponses(CompletableFuture<Boolean> result) {
        int count = 0;
        while (!result.isDone()) {
            responses.get(count++).complete(Map.of());
        }
        assertThat(result).isCompletedWithValue(true);
        responses.clear();
        return count;
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 1, 2", "3, 2, 2", "4, 2, 3", "59, 2, 3"})
    void quorumsOfOwnerAndContenderIntersect(int peerCount, int expectedOwnerCount, int expectedContenderCount) {
        PeerQuorum quorum = createQuorum(peerCount);

        assertThat(countRequiredResponses(quorum.sendPositions(0, Map.of(), _ -> {})))
                .isEqualTo(expectedOwnerCount);
        assertThat(countRequiredResponses(quorum.sendRevocations(0, Map.of(), _ -> {})))
                .isEqualTo(expectedContenderCount);
    }

    @Test
    void failuresDoNotCount() {
        CompletableFuture<Boolean> result = createQuorum(3).sendPositions(0, Map.of(), _ -> {});

        responses.getFirst().complete(Map.of());
        responses.forEach(response -> response.completeExceptionally(new IllegalStateException("injected failure")));

        assertThat(result).isCompletedWithValue(false);
    }
}
