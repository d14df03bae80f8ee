package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.StoredLogHeader;
import java.util.List;

/**
 * The committed state of a container: the tables of {@code journal}, followed by the operations in {@code liveLog}.
 *
 * @param liveLog the headers of all committed live log chunks, in commit order
 * @param logStart a slot from which on every commit is in {@code liveLog}
 */
public record RecoveredState(JournalState journal, List<StoredLogHeader> liveLog, LogKey logStart) {
    public RecoveredState {
        liveLog = List.copyOf(liveLog);
    }

    public RecoveredState(JournalState journal, List<StoredLogHeader> liveLog) {
        this(
                journal,
                liveLog,
                liveLog.isEmpty()
                        ? new LogKey(journal.containerId(), journal.epoch(), journal.logStart())
                        : liveLog.getFirst().header().key());
    }

    /** Returns the slot after the committed log of the journal's epoch. */
    public long getLogEnd() {
        return journal.logStart()
                + liveLog.stream()
                        .filter(stored -> stored.header().key().epoch() == journal.epoch())
                        .count();
    }

    public List<LogHeader> getLogHeaders() {
        return liveLog.stream().map(StoredLogHeader::header).toList();
    }
}
