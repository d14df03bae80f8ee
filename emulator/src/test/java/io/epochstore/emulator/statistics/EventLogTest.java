package io.epochstore.emulator.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.emulator.control.EventPage;
import io.epochstore.emulator.control.StoreEvent;
import org.junit.jupiter.api.Test;

class EventLogTest {
    @Test
    void reportsOverwrittenEvents() {
        EventLog log = new EventLog(2);
        for (int index = 0; index < 5; index++) {
            log.recordEvent(StoreEvent.Type.CREATED, "client", "bucket", "key" + index, 1);
        }
        EventPage page = log.getEvents(1);
        assertThat(page.events()).extracting(StoreEvent::key).containsExactly("key3", "key4");
        assertThat(page.missedCount()).isEqualTo(2);
        assertThat(page.nextSequence()).isEqualTo(5);
    }
}
