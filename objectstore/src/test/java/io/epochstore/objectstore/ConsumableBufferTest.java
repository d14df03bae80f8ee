package io.epochstore.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumableBufferTest {
    private final List<ByteBuf> components = List.of(Unpooled.copyInt(1), Unpooled.copyInt(2));
    private final List<Integer> releasedSizes = new ArrayList<>();
    private final ConsumableBuffer content =
            new ConsumableBuffer(ByteBufAllocator.DEFAULT, components, 0, StorageClass.STANDARD, releasedSizes::add);

    @Test
    void onlyWhollySentComponentsAreReleased() {
        content.startUpload("key");
        content.releaseSentBytes(7);

        assertThat(components).map(ByteBuf::refCnt).containsExactly(0, 1);
        assertThat(releasedSizes).containsExactly(4);
        assertThatThrownBy(() -> content.startUpload("key")).isInstanceOf(ObjectStoreException.class);
        content.release();
        assertThat(components).map(ByteBuf::refCnt).containsExactly(0, 0);
    }

    @Test
    void concurrentUploadsReleaseNothing() {
        content.startUpload("key");
        content.startUpload("key");
        content.releaseSentBytes(8);

        assertThat(components).map(ByteBuf::refCnt).containsExactly(1, 1);
        content.release();
    }
}
