package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.partition.ProducerState.StoredBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    /** The value has the layout of formats 6 to 9. Its sequences wrap, and its topic has changed the timestamp type. */
    @Test
    void keepsEveryFieldOfAStoredState() {
        AttributeValue value = AttributeValue.ofLongs(
                Short.MAX_VALUE, (long) Integer.MAX_VALUE << 32 | 3, Long.MAX_VALUE - 9, -1, 2L << 32 | 1, 5, 1L << 50);
        var table = new ProducerTable();

        table.addPage(List.of(createAttribute(7, value)), 2);

        assertThat(table.findState(7))
                .contains(new ProducerState(
                        Short.MAX_VALUE,
                        List.of(
                                new StoredBatch(Integer.MAX_VALUE, 3, new AppendReceipt(Long.MAX_VALUE - 9, -1)),
                                new StoredBatch(2, 1, new AppendReceipt(5, 1L << 50)))));
        assertThat(table.findState(7).map(ProducerState::encode)).contains(value);
    }

    @Test
    void pageProvesAbsenceOnlyDownToItsLastIdAndReplacesNoState() {
        var table = new ProducerTable();
        table.putState(9, createState(20));

        table.addPage(
                List.of(
                        createAttribute(9, createState(10).encode()),
                        createAttribute(5, createState(11).encode())),
                2);

        assertThat(table.findState(9)).contains(createState(20));
        assertThat(table.findState(6)).contains(ProducerState.UNKNOWN);
        assertThat(table.findState(4)).isEmpty();
        table.addPage(List.of(), 2);
        assertThat(table.findState(0)).contains(ProducerState.UNKNOWN);
        assertThat(table.findUnscannedRange()).isEmpty();
    }

    private static ProducerState createState(long baseOffset) {
        return new ProducerState(0, List.of(new StoredBatch(0, 1, new AppendReceipt(baseOffset, -1))));
    }

    private static Attribute createAttribute(long producerId, AttributeValue value) {
        return new Attribute(
                new AttributeKey(PartitionTail.PRODUCER_NAMESPACE, producerId), value, Attribute.NEVER_EXPIRES);
    }
}
