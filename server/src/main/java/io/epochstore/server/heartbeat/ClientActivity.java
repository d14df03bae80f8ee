package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** What this node has seen of clients recently, for its heartbeats. Thread-safe. */
public final class ClientActivity {
    private static final int RETENTION_TICKS = FailureDetector.SILENCE_TICKS;

    /** Lasts until the controller has detected that the refused client's appends stopped. */
    private static final int REFUSAL_RETENTION_TICKS = 3 * RETENTION_TICKS;

    private final AtomicLong currentTick = new AtomicLong(REFUSAL_RETENTION_TICKS);
    private final Map<Long, Long> reportTicksByMember = new ConcurrentSkipListMap<>();
    private volatile long appendTick;
    private volatile long refusalTick;

    /** Records an append request that no other node forwarded. */
    public void recordDirectAppend() {
        appendTick = currentTick.get();
    }

    /** Records a call about segments whose credentials this node does not accept. */
    public void recordRefusal() {
        refusalTick = currentTick.get();
    }

    /** Records a client's report that it cannot use {@code member}. */
    public void recordReport(Member member) {
        reportTicksByMember.put(member.getIncarnation(), currentTick.get());
    }

    public void onTick() {
        currentTick.incrementAndGet();
        reportTicksByMember.values().removeIf(tick -> !isRecent(tick));
    }

    public void fillHeartbeat(Heartbeat.Builder heartbeat) {
        heartbeat
                .setReceivesAppends(isRecent(appendTick))
                .setRefusesClients(currentTick.get() - refusalTick < REFUSAL_RETENTION_TICKS)
                .addAllReportedMembers(reportTicksByMember.keySet());
    }

    private boolean isRecent(long tick) {
        return currentTick.get() - tick < RETENTION_TICKS;
    }
}
