package io.epochstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UserTextTest {
    @Test
    void escapesOnlyControlCharacters() {
        assertThat(UserText.sanitizeText("ü 🚚\r\n\033[2J")).isEqualTo("ü 🚚\\u000D\\u000A\\u001B[2J");
    }

    @Test
    void truncatesLongText() {
        assertThat(UserText.sanitizeText("x".repeat(5000))).isEqualTo("x".repeat(1024) + "... (5000 characters)");
    }
}
