package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies random operations, background jobs and takeovers to a container, and keeps a model of what was acknowledged. */
final class RandomHistory {
    /** Only fenced owners append this character. */
    private static final String FENCED_TEXT = "#".repeat(40);

    private static final int NAME_COUNT = 7;
    private static final int WRITERS_PER_SEGMENT = 2;

    private final RepairCluster cluster;
    private final RandomGenerator random;
    private final List<ModelSegment> segments = new ArrayList<>();
    private final List<RepairCluster.Node> pausedNodes = new ArrayList<>();
    private RepairCluster.Node owner;

    RandomHistory(RepairCluster cluster) {
        this.cluster = cluster;
        random = cluster.simulation.newRandom();
        owner = cluster.startServingNode();
    }

    List<ModelSegment> getSegments() {
        return segments;
    }

    Container getContainer() {
        return owner.container();
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            List<ModelSegment> live =
                    segments.stream().filter(segment -> !segment.deleted).toList();
            int choice = random.nextInt(100);
            if (choice < 8 || streamOpenSegments().count() < 2) {
                createSegment();
            } else if (choice < 88) {
                changeSegment(live.get(random.nextInt(live.size())));
            } else {
                changeContainer();
            }
        }
    }

    void appendToEachSegment() {
        streamOpenSegments().forEach(segment -> appendText(segment, segment.writers.getFirst()));
    }

    /** Pauses the owner in the middle of appends and of a background job, or lets it shut down. */
    void stopOwner() {
        if (random.nextInt(5) == 0) {
            cluster.await(getContainer().handOff());
            return;
        }
        var _ = startBackgroundJob();
        cluster.sleepMillis(random.nextInt(500));
        streamOpenSegments().limit(random.nextInt(4)).forEach(segment -> {
            ModelSegment.Writer writer = segment.writers.getFirst();
            String text = generateText();
            segment.pendingAppend = new ModelSegment.PendingAppend(writer, text, startAppend(owner, writer, text));
            cluster.sleepMillis(random.nextInt(90));
        });
        pauseOwner();
        cluster.sleepMillis(2000);
    }

    /** Resumes all paused owners, and asserts that none acknowledges an append. */
    void resumeFencedOwners() {
        for (RepairCluster.Node node : pausedNodes) {
            node.process().resume();
            assertThatThrownBy(
                            () -> cluster.await(node.container().createSegment("fenced", RetentionPolicy.KEEP_ALL, 0)),
                            "request to a fenced owner")
                    .isInstanceOf(ContainerException.class);
        }
        pausedNodes.clear();
        cluster.sleepMillis(2000);
    }

    private Stream<ModelSegment> streamOpenSegments() {
        return segments.stream().filter(segment -> !segment.deleted && !segment.sealed);
    }

    private void createSegment() {
        String name = "truck-" + random.nextInt(NAME_COUNT);
        segments.stream()
                .filter(segment -> !segment.deleted && segment.name.equals(name))
                .forEach(this::deleteSegment);
        var segment = new ModelSegment(
                cluster.await(getContainer().createSegment(name, RetentionPolicy.KEEP_ALL, 0))
                        .segmentId(),
                name);
        segments.add(segment);
        for (int index = 0; index < WRITERS_PER_SEGMENT; index++) {
            segment.writers.add(new ModelSegment.Writer(new WriterKey(segment.segmentId, new UUID(0, index + 1L))));
            openWriter(segment.writers.getLast());
        }
    }

    private void changeSegment(ModelSegment segment) {
        ModelSegment.Writer writer = segment.writers.get(random.nextInt(WRITERS_PER_SEGMENT));
        int choice = random.nextInt(100);
        if (choice < 2) {
            deleteSegment(segment);
        } else if (choice < 4) {
            cluster.await(getContainer().sealSegment(segment.segmentId));
            segment.sealed = true;
        } else if (choice < 12) {
            segment.startOffset = random.nextInt(segment.startOffset, segment.content.length() + 1);
            cluster.await(getContainer().truncateSegment(segment.segmentId, segment.startOffset));
        } else if (choice < 20) {
            segment.retention = new RetentionPolicy(0, random.nextLong(1 << 20, 1 << 30));
            cluster.await(getContainer().setRetention(segment.segmentId, segment.retention));
        } else if (choice < 26) {
            openWriter(writer);
        } else if (!segment.sealed) {
            appendText(segment, writer);
        }
    }

    private void appendText(ModelSegment segment, ModelSegment.Writer writer) {
        String text = generateText();
        cluster.await(startAppend(owner, writer, text));
        segment.applyAppend(writer, text);
    }

    private void changeContainer() {
        switch (random.nextInt(10)) {
            case 0 -> {
                cluster.await(getContainer().handOff());
                owner = cluster.startServingNode();
            }
            case 1 -> {
                var _ = startBackgroundJob();
                cluster.sleepMillis(random.nextInt(400));
                pauseOwner();
                owner = cluster.startServingNode();
                if (random.nextBoolean()) {
                    resumeFencedOwners();
                }
            }
            case 2 -> fenceWritingOwner();
            case 3 -> cluster.sleepMillis(random.nextInt(20_000));
            default -> cluster.await(startBackgroundJob());
        }
    }

    /** Leaves log chunks of the old owner above its seal. */
    private void fenceWritingOwner() {
        RepairCluster.Node zombie = owner;
        var release = new CompletableFuture<Void>();
        cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                        && request.clientName().equals(zombie.process().getName())
                ? new StoreFault.Hold(release)
                : new StoreFault.None());
        streamOpenSegments().forEach(segment -> {
            var _ = startAppend(zombie, segment.writers.getFirst(), FENCED_TEXT);
            cluster.sleepMillis(200);
        });
        owner = cluster.startServingNode();
        release.complete(null);
    }

    private CompletableFuture<Void> startBackgroundJob() {
        return switch (random.nextInt(4)) {
            case 0 -> getContainer().checkpointNow();
            case 1 -> getContainer().compactNow();
            case 2 -> getContainer().collectNow();
            default -> CompletableFuture.completedFuture(null);
        };
    }

    void pauseOwner() {
        owner.process().pause();
        pausedNodes.add(owner);
    }

    private void deleteSegment(ModelSegment segment) {
        cluster.await(getContainer().deleteSegment(segment.segmentId));
        segment.deleted = true;
    }

    private void openWriter(ModelSegment.Writer writer) {
        writer.generations.add(cluster.openWriter(getContainer(), writer.key).generation());
    }

    private static CompletableFuture<Long> startAppend(
            RepairCluster.Node node, ModelSegment.Writer writer, String text) {
        return RepairCluster.startAppend(
                node.container(), writer.newAppend(writer.generations.getLast(), writer.lastSequence + 1, text));
    }

    private String generateText() {
        return random.ints(random.nextInt(1, 250), 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
