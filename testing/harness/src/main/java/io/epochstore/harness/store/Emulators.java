package io.epochstore.harness.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.EmulatorStatistics;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.control.Operation;
import java.net.URI;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Controls all emulator processes behind a store as one. There are none if the store is a real one. Thread-safe. */
public final class Emulators implements AutoCloseable {
    private record InstalledRule(EmulatorClient emulator, long id) {}

    /** Fault rules that are installed until this object is closed. */
    public static final class InstalledRules implements AutoCloseable {
        private final List<InstalledRule> rules;

        private InstalledRules(List<InstalledRule> rules) {
            this.rules = rules;
        }

        @Override
        public void close() {
            rules.forEach(rule -> rule.emulator().removeFault(rule.id()));
        }
    }

    private final List<EmulatorClient> emulators;
    private final int chunkBucketCount;

    /** Each of {@code endpoints} serves one bucket. The last {@code logBucketCount} serve the log buckets. */
    public Emulators(List<URI> endpoints, int logBucketCount) {
        checkArgument(
                endpoints.isEmpty() || endpoints.size() > logBucketCount,
                "%s emulators cannot serve a chunk bucket and %s log buckets",
                endpoints.size(),
                logBucketCount);
        chunkBucketCount = Math.max(0, endpoints.size() - logBucketCount);
        emulators = endpoints.stream().map(EmulatorClient::new).toList();
    }

    public boolean isEmpty() {
        return emulators.isEmpty();
    }

    /** Returns the indexes of the log buckets, or else of the chunk buckets. */
    public List<Integer> listBuckets(boolean log) {
        return (log ? IntStream.range(chunkBucketCount, emulators.size()) : IntStream.range(0, chunkBucketCount))
                .boxed()
                .toList();
    }

    public void setProfiles(LatencyProfile chunkProfile, LatencyProfile logProfile) {
        for (int index = 0; index < emulators.size(); index++) {
            emulators.get(index).setProfile(index < chunkBucketCount ? chunkProfile : logProfile);
        }
    }

    public void loadVirtualObjects() {
        emulators.forEach(EmulatorClient::loadVirtualObjects);
    }

    public InstalledRules installRules(List<FaultRule> rules) {
        return installRules(rules, IntStream.range(0, emulators.size()).boxed().toList());
    }

    public InstalledRules installRules(List<FaultRule> rules, List<Integer> buckets) {
        return new InstalledRules(buckets.stream()
                .map(emulators::get)
                .flatMap(emulator -> rules.stream().map(rule -> new InstalledRule(emulator, emulator.addFault(rule))))
                .toList());
    }

    public List<EmulatorStatistics> readStatistics() {
        return emulators.stream().map(EmulatorClient::getStatistics).toList();
    }

    public long countDeletedObjects() {
        return sumCounter(readStatistics(), each -> each.deletedObjectCount() + each.deletedVirtualObjectCount());
    }

    /** Returns the traffic since {@link #readStatistics} returned {@code before}. */
    public StoreTraffic measureTrafficSince(List<EmulatorStatistics> before) {
        return computeTraffic(before, readStatistics());
    }

    /** Like {@link #measureTrafficSince}, for the log buckets alone. */
    public StoreTraffic measureLogTrafficSince(List<EmulatorStatistics> before) {
        return computeTraffic(
                before.subList(chunkBucketCount, emulators.size()),
                readStatistics().subList(chunkBucketCount, emulators.size()));
    }

    private static StoreTraffic computeTraffic(List<EmulatorStatistics> before, List<EmulatorStatistics> after) {
        ToLongFunction<ToLongFunction<EmulatorStatistics>> increase =
                counter -> sumCounter(after, counter) - sumCounter(before, counter);
        return new StoreTraffic(
                increase.applyAsLong(each -> each.getRequestCount(Operation.PUT)),
                increase.applyAsLong(
                        each -> each.getRequestCount(Operation.GET) + each.getRequestCount(Operation.HEAD)),
                increase.applyAsLong(each -> each.getRequestCount(Operation.DELETE)),
                increase.applyAsLong(each -> each.getRequestCount(Operation.LIST)),
                increase.applyAsLong(each -> each.getPayloadBytes(Operation.PUT)),
                increase.applyAsLong(each -> each.getPayloadBytes(Operation.GET)),
                sumCounter(after, EmulatorStatistics::peakClientConnections));
    }

    /** Returns how well the emulators have followed their profile since {@link #readStatistics} returned {@code before}. */
    public EmulatorLoad measureLoadSince(List<EmulatorStatistics> before) {
        List<EmulatorStatistics> after = readStatistics();
        long lateCount = sumCounter(after, EmulatorStatistics::lateResponseCount)
                - sumCounter(before, EmulatorStatistics::lateResponseCount);
        long responseCount = sumCounter(after, EmulatorStatistics::responseCount)
                - sumCounter(before, EmulatorStatistics::responseCount);
        return new EmulatorLoad(
                IntStream.range(0, after.size())
                        .anyMatch(index -> after.get(index).wasSaturatedSince(before.get(index))),
                100.0 * lateCount / Math.max(1, responseCount));
    }

    @Override
    public void close() {
        emulators.forEach(EmulatorClient::close);
    }

    private static long sumCounter(List<EmulatorStatistics> statistics, ToLongFunction<EmulatorStatistics> counter) {
        return statistics.stream().mapToLong(counter).sum();
    }
}
