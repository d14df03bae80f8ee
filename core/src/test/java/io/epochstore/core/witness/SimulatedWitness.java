package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The registers of a witness in a simulation. A request and its response each take up to 3 ms. */
public final class SimulatedWitness {
    /** What happens to each request. */
    public enum Condition {
        AVAILABLE,
        REFUSING,
        /** No response arrives until the condition changes. */
        HANGING,
        LOSING_RESPONSES
    }

    private record Member(NodeWitness witness, Connection connection) {}

    private static final Duration PEER_CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANG_POLL_INTERVAL = Duration.ofMillis(50);

    private final Map<Integer, Register> registers = new HashMap<>();
    private final List<Runnable> resetListeners = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private List<Member> silentMembers = List.of();
    private Duration peerDelay = Duration.ZERO;
    private int memberCount;
    private Condition peerCondition = Condition.AVAILABLE;
    private Condition condition = Condition.AVAILABLE;
    private Duration writeInterval = Duration.ofMillis(2);
    private boolean areWritesRefused;
    private long restoreCount;
    private long writeCount;

    public NodeWitness startNode(Environment environment) {
        return startNode(environment, () -> Long.MIN_VALUE);
    }

    NodeWitness startNode(Environment environment, LongSupplier storeClock) {
        var connection = new Connection(environment);
        NodeWitness witness = NodeWitness.start(connection, connection, environment, storeClock);
        members.addFirst(new Member(witness, connection));
        return witness;
    }

    /** Makes the {@code count} nodes that have started last the live members. By default a node has no peer. */
    public void setMemberCount(int count) {
        memberCount = count;
    }

    /** Sets what happens to each request to a peer. */
    public void setPeerCondition(Condition condition) {
        peerCondition = condition;
    }

    /** Makes the live members at {@code indexes} answer no peer, and all others answer. The node that has started last has index 0. */
    public void setSilentMembers(Collection<Integer> indexes) {
        silentMembers = indexes.stream().map(members::get).toList();
    }

    /** Sets the time that each request to a peer takes in addition. */
    public void setPeerDelay(Duration delay) {
        peerDelay = delay;
    }

    public void setCondition(Condition condition) {
        this.condition = condition;
    }

    /** Lets only reads succeed from now on, as in an unstable ensemble. */
    public void refuseWrites() {
        areWritesRefused = true;
    }

    public void setWriteInterval(Duration interval) {
        writeInterval = interval;
    }

    public void setRestoreCount(long count) {
        restoreCount = count;
    }

    public long getWriteCount() {
        return writeCount;
    }

    public WitnessRecord getRecord(int containerId) {
        return getRegister(containerId).content();
    }

    public Map<Integer, Register> takeSnapshot() {
        return Map.copyOf(registers);
    }

    public void restoreSnapshot(Map<Integer, Register> snapshot) {
        registers.clear();
        registers.putAll(snapshot);
        resetListeners.forEach(Runnable::run);
    }

    /** Like {@link #restoreSnapshot}, if all other nodes have stopped and so restore nothing. */
    public void restoreSnapshotForFirstNode(Map<Integer, Register> snapshot) {
        resetListeners.subList(1, resetListeners.size()).clear();
        restoreSnapshot(snapshot);
    }

    private Register getRegister(int containerId) {
        return registers.getOrDefault(containerId, new Register(containerId, WitnessRecord.EMPTY, 0));
    }

    private final class Connection implements WitnessStore, WitnessPeers {
        private final Environment environment;

        Connection(Environment environment) {
            this.environment = environment;
        }

        @Override
        public Register readRegister(int containerId) {
            return executeRequest(() -> getRegister(containerId));
        }

        @Override
        public boolean compareAndSet(List<Register> updates, List<Register> checked) {
            return executeRequest(() -> {
                if (areWritesRefused) {
                    throw new WitnessUnavailableException("the simulated witness refuses writes", null);
                }
                writeCount++;
                boolean current = Stream.concat(updates.stream(), checked.stream())
                        .allMatch(update -> getRegister(update.containerId()).version() == update.version());
                if (current) {
                    updates.forEach(update -> registers.put(update.containerId(), update.withNextVersion()));
                }
                return current;
            });
        }

        @Override
        public void addResetListener(Runnable listener) {
            resetListeners.add(listener);
        }

        @Override
        public long getRestoreCount() {
            return restoreCount;
        }

        @Override
        public Duration getWriteInterval() {
            return writeInterval;
        }

        @Override
        public List<Peer> listPeers(int maxCount) {
            return members.stream()
                    .limit(memberCount)
                    .filter(member -> !member.connection().equals(this))
                    .limit(maxCount)
                    .<Peer>map(member -> (count, records) -> callPeer(member, count, records))
                    .toList();
        }

        @Override
        public TakeoverHint getAssignedPosition(int containerId) {
            return TakeoverHint.NONE;
        }

        /** The request runs in the process of {@code peer}, and the response in that of the caller. */
        private CompletableFuture<Map<Integer, WitnessRecord>> callPeer(
                Member peer, long count, Map<Integer, WitnessRecord> records) {
            var response = new CompletableFuture<Map<Integer, WitnessRecord>>();
            if (peerCondition == Condition.AVAILABLE && !silentMembers.contains(peer)) {
                peer.connection().environment.scheduler().start("peer-request", () -> {
                    peer.connection().sleepForLatency(peerDelay);
                    peer.witness().exchangeRecords(count, records).ifPresent(response::complete);
                });
            }
            Duration timeout = peerCondition == Condition.REFUSING ? Duration.ofMillis(1) : PEER_CALL_TIMEOUT;
            return environment.scheduler().fork("peer-response", () -> {
                if (!environment.scheduler().awaitCompletion(response, timeout)) {
                    throw new WitnessUnavailableException("the simulated peer has not responded", null);
                }
                return response.resultNow();
            });
        }

        private <T> T executeRequest(Supplier<T> request) {
            sleepForLatency(Duration.ZERO);
            while (condition == Condition.HANGING) {
                environment.scheduler().sleep(HANG_POLL_INTERVAL);
            }
            throwIfInCondition(Condition.REFUSING);
            T result = request.get();
            sleepForLatency(Duration.ZERO);
            throwIfInCondition(Condition.LOSING_RESPONSES);
            return result;
        }

        private void throwIfInCondition(Condition failing) {
            if (condition == failing) {
                throw new WitnessUnavailableException("the simulated witness is " + condition, null);
            }
        }

        private void sleepForLatency(Duration extraDelay) {
            environment
                    .scheduler()
                    .sleep(extraDelay.plusNanos(environment.random().nextLong(100_000, 3_000_000)));
        }
    }
}
