package io.epochstore.core.container;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;

/** What the tests of damaged objects share. */
final class DamageAssertions {
    private DamageAssertions() {}

    /** Inverts one bit of the first occurrence of {@code text} in the object {@code key}, and returns its intact content. */
    @CanIgnoreReturnValue
    static byte[] corruptText(TestCluster cluster, String key, String text) {
        byte[] intact = cluster.getObjects().get(key);
        byte[] changed = intact.clone();
        changed[Bytes.indexOf(intact, text.getBytes(UTF_8))] ^= 1;
        cluster.getObjects().put(key, changed);
        return intact;
    }

    static void assertServesEpoch(Container container, long expectedEpoch) {
        assertThat(container.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
        assertThat(container.getStatus().epoch()).isEqualTo(expectedEpoch);
    }

    static void assertReadFails(Runnable read, ErrorCode expectedCode, String... expectedMessageParts) {
        assertThatThrownBy(read::run)
                .hasFieldOrPropertyWithValue("code", expectedCode)
                .hasMessageContainingAll(expectedMessageParts);
    }
}
