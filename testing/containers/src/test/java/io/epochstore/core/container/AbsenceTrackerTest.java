package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.InMemoryObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsenceTrackerTest {
    @Test
    void concurrentSuccessExemptsNoLogCopyFromVerification() {
        var store = new InMemoryObjectStore(() -> 0);
        var tracker = new AbsenceTracker(store);
        List<String> copies = List.of("c3/E1/log/O2.b1", "c3/E1/log/O2.b2");
        assertThat(copies).noneMatch(tracker::exists);

        store.getObjects().put(copies.getLast(), new byte[1]);
        assertThat(tracker.exists(copies.getLast())).isTrue();

        assertThat(tracker.findAbsentCopies(copies.getFirst())).isEqualTo(copies);
        assertThat(tracker.findAbsentCopies("c3/E1/log/O3")).containsExactly("c3/E1/log/O3");
    }
}
