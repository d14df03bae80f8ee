package io.epochstore.core.takeover;

import io.epochstore.core.journal.JournalState;
import io.epochstore.core.log.LogHeader;
import java.util.List;

/**
 * The committed state of a container: the tables of {@code journal}, followed by the operations in {@code liveLog}.
 *
 * @param liveLog the headers of all committed live log chunks, in commit order
 */
public record RecoveredState(JournalState journal, List<LogHeader> liveLog) {
    public RecoveredState {
        liveLog = List.copyOf(liveLog);
    }
}
