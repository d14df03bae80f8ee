package io.epochstore.localcluster;

import java.util.HashSet;
import java.util.Set;

/** The set of hosts that are isolated from all other hosts. Thread-safe. */
final class Partition {
    private final Set<String> isolatedHosts = new HashSet<>();

    synchronized void isolateHost(String host) {
        isolatedHosts.add(host);
    }

    synchronized void reconnectHost(String host) {
        isolatedHosts.remove(host);
        notifyAll();
    }

    /** Blocks while the two hosts differ and either is isolated. */
    synchronized void awaitConnected(String firstHost, String secondHost) throws InterruptedException {
        while (!firstHost.equals(secondHost)
                && (isolatedHosts.contains(firstHost) || isolatedHosts.contains(secondHost))) {
            wait();
        }
    }
}
