package io.epochstore.protocol;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentNamesTest {
    @ParameterizedTest
    @ValueSource(strings = {"a", "../trucks/17", " ", "%s", "camión 🚚"})
    void acceptsPrintableName(String name) {
        assertThatCode(() -> SegmentNames.validateName(name)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, '\n', 0x7F, 0x85, 0xD800})
    void rejectsControlCharacterAndUnpairedSurrogate(int codePoint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SegmentNames.validateName("a" + (char) codePoint))
                .withMessageContaining("U+%04X", codePoint);
    }

    @Test
    void limitsSizeInBytes() {
        SegmentNames.validateName("é".repeat(127) + "a");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SegmentNames.validateName("é".repeat(128)))
                .withMessageContaining("256");
        assertThatIllegalArgumentException().isThrownBy(() -> SegmentNames.validateName(""));
    }
}
