package io.epochstore.core.maintenance.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.format.layout.CorruptObjectException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class AuditStateFormatTest {
    private static AuditState createState(long epoch, long timeMillis) {
        return new AuditState(
                List.of(new AuditState.Stage(epoch - 1, epoch, timeMillis)),
                new AuditState.Rotation("c7/", ~timeMillis, AuditState.Progress.NONE),
                AuditRequests.NONE);
    }

    @Test
    void encodingIsThatOfFormatVersion1() {
        assertThat(HexFormat.of().formatHex(createState(1L << 32, 9).encode()))
                .isEqualTo("01" + "ffffffff0f" + "8080808010" + "0000000000000009" + "0363372f" + "fffffffffffffff6");
    }

    @Property
    void stateSurvivesEncoding(@ForAll @LongRange(min = 1) long epoch, @ForAll long timeMillis) {
        AuditState state = createState(epoch, timeMillis);
        assertThat(AuditState.decode(state.encode())).isEqualTo(state);
    }

    @Test
    void progressAndRequestsAreTaggedFields() {
        var request = new AuditRequests.Request(List.of(5L), List.of(new AuditRequests.Listing(6, "a")), 7, 8, 9);
        var state = new AuditState(
                List.of(),
                new AuditState.Rotation(null, 0, new AuditState.Progress(1, 2, 3, 4)),
                new AuditRequests(List.of(request), List.of(10L)));

        assertThat(HexFormat.of().formatHex(state.encode()))
                .isEqualTo("0000" + "0000000000000000"
                        + "0112" + "0000000000000001" + "02" + "0000000000000003" + "04"
                        + "021a" + "01" + "010000000000000005" + "01060161" + "070809" + "01000000000000000a");
        assertThat(AuditState.decode(state.encode())).isEqualTo(state);
    }

    @Property
    void truncatedStateIsReportedAsCorruption(@ForAll @IntRange(max = 30) int length) {
        assertThatThrownBy(() ->
                        AuditState.decode(Arrays.copyOf(createState(1L << 32, 9).encode(), length)))
                .isInstanceOf(CorruptObjectException.class);
    }
}
