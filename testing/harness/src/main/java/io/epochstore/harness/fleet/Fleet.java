package io.epochstore.harness.fleet;

import io.epochstore.harness.benchmark.BenchmarkListener;
import io.epochstore.harness.benchmark.DistributedBenchmark;
import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.fleet.Rendezvous.Step;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.ClusterEndpoint;
import io.grpc.InsecureChannelCredentials;
import java.util.List;
import java.util.function.Consumer;

/** What the members on one machine share. Thread-safe. */
record Fleet(
        Workload workload,
        HostList hosts,
        FleetOptions options,
        Rendezvous rendezvous,
        BenchmarkListener listener,
        Consumer<String> printLine) {
    void awaitStep(Step step, Role role) throws InterruptedException {
        rendezvous.awaitStep(step, hosts.getMembers(role));
    }

    <T> T awaitControllerResult(Step step, Class<T> type) throws InterruptedException {
        return rendezvous.awaitResult(step, hosts.getMembers(Role.CONTROLLER).getFirst(), type);
    }

    boolean hasHistory() {
        return workload.historyChunksPerContainer() > 0;
    }

    DistributedBenchmark createBenchmark() {
        return new DistributedBenchmark(
                new ClusterEndpoint(hosts.getAddresses(Role.NODE), InsecureChannelCredentials.create()), listener);
    }

    String getStoreUri() {
        return HostList.formatStoreUri(hosts.getMembers(Role.EMULATOR).subList(0, countChunkBuckets()));
    }

    /** Returns an empty string if the workload has no log buckets. */
    String getLogStoreUri() {
        List<Member> emulators = hosts.getMembers(Role.EMULATOR);
        return HostList.formatStoreUri(emulators.subList(countChunkBuckets(), emulators.size()));
    }

    String getProfile(Member emulator) {
        return emulator.index() < countChunkBuckets() ? workload.storeProfile() : workload.logStoreProfile();
    }

    private int countChunkBuckets() {
        return hosts.getMembers(Role.EMULATOR).size() - workload.logBuckets();
    }
}
