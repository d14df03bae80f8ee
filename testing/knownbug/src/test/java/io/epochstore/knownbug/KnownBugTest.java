package io.epochstore.knownbug;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    void failedAssertionIsExpected() {
        assertThatCode(() ->
                        KnownBug.expectFailure("example", () -> assertThat("a").isEmpty()))
                .doesNotThrowAnyException();
    }

    @Test
    void passedAssertionFailsTheTest() {
        assertThatThrownBy(() ->
                        KnownBug.expectFailure("example", () -> assertThat("").isEmpty()))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("example passes");
    }

    @Test
    void otherExceptionFailsTheTest() {
        var failure = new IOException("set-up failed");

        assertThatThrownBy(() -> KnownBug.expectFailure("example", () -> {
                    throw failure;
                }))
                .isInstanceOf(AssertionError.class)
                .hasCause(failure);
    }
}
