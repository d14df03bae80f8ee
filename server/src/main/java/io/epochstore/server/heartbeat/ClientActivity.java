package io.epochstore.server.heartbeat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Which clients this node accepts, and what it has seen of them recently, for its heartbeats. Thread-safe. */
public final class ClientActivity {
    private static final int RETENTION_TICKS = FailureDetector.SILENCE_TICKS;

    private final AtomicLong currentTick = new AtomicLong(RETENTION_TICKS);
    private final Map<Long, Long> reportTicksByMember = new ConcurrentSkipListMap<>();
    private volatile long appendTick;
    private volatile ByteString credentialBits = ByteString.EMPTY;

    /** Records an append request that no other node forwarded. */
    public void recordDirectAppend() {
        appendTick = currentTick.get();
    }

    /** Sets the summary of the tokens and grants that this node accepts. */
    public void setCredentials(BitSet credentials) {
        credentialBits = ByteString.copyFrom(credentials.toByteArray());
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
                .setCredentialBits(credentialBits)
                .addAllReportedMembers(reportTicksByMember.keySet());
    }

    private boolean isRecent(long tick) {
        return currentTick.get() - tick < RETENTION_TICKS;
    }
}
