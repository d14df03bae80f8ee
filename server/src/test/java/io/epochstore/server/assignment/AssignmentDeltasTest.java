package io.epochstore.server.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.AssignmentChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AssignmentDeltasTest {
    @Property(tries = 20, seed = "1")
    void recentRevisionsCatchUpAndOlderOnesNeedCompleteAssignment(@ForAll long seed) {
        var random = new Random(seed);
        List<Assignment> history =
                new ArrayList<>(List.of(ClusterView.createEmpty(4096).assignment()));
        AssignmentChanges changes = AssignmentChanges.getDefaultInstance();
        for (int write = 0; write < 30; write++) {
            Assignment next = changeAssignment(history.getLast(), random);
            changes = AssignmentDeltas.appendDelta(changes, history.getLast(), next);
            history.add(next);

            assertThat(changes.getSerializedSize()).isLessThan(1024);
            for (int lag = 0; lag < history.size(); lag++) {
                assertThat(AssignmentDeltas.applyChanges(history.reversed().get(lag), changes))
                        .isEqualTo(lag <= AssignmentDeltas.MAX_DELTA_COUNT ? Optional.of(next) : Optional.empty());
            }
        }
    }

    @Test
    void changeOfEveryContainerHasNoDelta() {
        Assignment base = ClusterView.createEmpty(8192).assignment();
        Assignment.Builder next = base.toBuilder().setRevision(1);
        next.getContainersBuilderList().forEach(entry -> entry.setOwner(1));

        AssignmentChanges changes =
                AssignmentDeltas.appendDelta(AssignmentChanges.getDefaultInstance(), base, next.build());

        assertThat(AssignmentDeltas.applyChanges(base, changes)).isEmpty();
    }

    private static Assignment changeAssignment(Assignment base, Random random) {
        Assignment.Builder next = base.toBuilder()
                .setRevision(random.nextLong())
                .setController(random.nextLong(3))
                .setRetentionPaused(random.nextBoolean());
        next.getContainersBuilder(random.nextInt(4)).setOwner(random.nextLong(3));
        next.addMembersBuilder().getMemberBuilder().setIncarnation(random.nextLong());
        next.getMembersBuilder(random.nextInt(next.getMembersCount())).setLive(random.nextBoolean());
        if (random.nextBoolean()) {
            next.removeMembers(random.nextInt(next.getMembersCount()));
        }
        return next.build();
    }
}
