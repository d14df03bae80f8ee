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
                new AuditState.Rotation("c7/", ~timeMillis));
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

    @Property
    void truncatedStateIsReportedAsCorruption(@ForAll @IntRange(max = 30) int length) {
        assertThatThrownBy(() ->
                        AuditState.decode(Arrays.copyOf(createState(1L << 32, 9).encode(), length)))
                .isInstanceOf(CorruptObjectException.class);
    }
}
