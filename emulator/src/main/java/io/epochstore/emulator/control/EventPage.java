package io.epochstore.emulator.control;

import java.util.List;

/**
 * Consecutive entries of the emulator's bounded event log.
 *
 * @param events the entries, oldest first; empty when the reader has reached the end
 * @param nextSequence the sequence number from which to continue
 * @param missedCount requested entries that the log had already overwritten
 */
public record EventPage(List<StoreEvent> events, long nextSequence, long missedCount) {
    public EventPage {
        events = List.copyOf(events);
    }
}
