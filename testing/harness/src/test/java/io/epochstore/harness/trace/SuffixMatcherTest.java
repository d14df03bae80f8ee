package io.epochstore.harness.trace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each letter of a suffix is a payload: {@code a} and {@code b} are unresolved appends of one writer, {@code c} is one
 * of another writer, {@code K} is acknowledged at offset 100, {@code h} is half of {@code b}, and {@code x} was not sent.
 */
class SuffixMatcherTest {
    private final TraceFixture fixture = new TraceFixture();
    private final byte[] secondPayload = fixture.sendAppend(1, 2);
    private final Map<Character, byte[]> payloads = Map.of(
            'a', fixture.sendAppend(1, 1),
            'b', secondPayload,
            'c', fixture.sendAppend(2, 1),
            'K', fixture.acknowledgeAppend(3, 1, 100),
            'h', Arrays.copyOf(secondPayload, 50),
            'x', fixture.segment.createPayload(new Append(4, 1, 100, 0)));

    @ParameterizedTest
    @ValueSource(strings = {"aK", "cK", "aKb", "cKab", "aKcb"})
    void reportsOnlyTheMissingAnswersOfAPossibleSuffix(String suffix) throws IOException {
        assertThat(checkSuffix(suffix)).containsOnly(ViolationKind.REQUEST_FAILED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"xK", "aKx", "aKa", "bKa", "aKh", "acK", "Ka", "aKK"})
    void reportsAnImpossibleSuffix(String suffix) throws IOException {
        assertThat(checkSuffix(suffix)).containsOnly(ViolationKind.REQUEST_FAILED, ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsALengthAboveAllSentAppendsWithoutReadingThem() {
        fixture.trace.recordVisibleLength(401);

        assertThat(fixture.findViolations()).contains(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsAnUnresolvedAppendBeforeItsAcknowledgedPredecessor() throws IOException {
        assertThat(checkBytes(fixture.sendAppend(3, 2), payloads.get('K'))).contains(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsAnAcknowledgedAppendWithoutItsUnresolvedPredecessor() throws IOException {
        byte[] successorOfC = fixture.acknowledgeAppend(2, 2, 200);

        assertThat(checkBytes(payloads.get('a'), payloads.get('K'), successorOfC))
                .contains(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsAnUnresolvedAppendWhosePredecessorWasRejected() throws IOException {
        assertThat(checkBytes(fixture.sendAppend(5, 2), payloads.get('K'))).contains(ViolationKind.STRAY_BYTES);
    }

    @Test
    void continuesTheSequencesOfTheVerifiableAppends() throws IOException {
        fixture.acknowledgeAppend(5, 1, 0);

        assertThat(checkBytes(fixture.sendAppend(3, 2))).containsOnly(ViolationKind.REQUEST_FAILED);
    }

    @Test
    void reportsReadersThatSawDifferentAppendsAtOneOffset() throws IOException {
        assertThat(checkSuffix("aK")).containsOnly(ViolationKind.REQUEST_FAILED);
        assertThat(checkSuffix("aKc")).containsOnly(ViolationKind.REQUEST_FAILED);
        assertThat(checkSuffix("cKa")).contains(ViolationKind.STRAY_BYTES);
    }

    private Set<ViolationKind> checkSuffix(String suffix) throws IOException {
        return checkBytes(
                suffix.chars().mapToObj(letter -> payloads.get((char) letter)).toArray(byte[][]::new));
    }

    private Set<ViolationKind> checkBytes(byte[]... parts) throws IOException {
        byte[] bytes = Bytes.concat(parts);
        fixture.trace.recordVisibleLength(bytes.length);
        fixture.trace.checkSuffix(new ByteArrayInputStream(bytes), true);
        return fixture.findViolations();
    }
}
