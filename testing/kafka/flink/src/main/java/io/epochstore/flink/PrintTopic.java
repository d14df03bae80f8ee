package io.epochstore.flink;

import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.CloseableIterator;

/**
 * Prints the values of a topic until it is stopped, and commits its offsets to the group {@code flink} with each checkpoint.
 * The job does not restart, so any error of its Kafka source ends it. Arguments: the bootstrap servers and the topic.
 */
public final class PrintTopic {
    private PrintTopic() {}

    public static void main(String[] arguments) throws Exception {
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(
                2,
                Configuration.fromMap(Map.of(
                        "execution.checkpointing.interval", "1 s",
                        "restart-strategy.type", "disable",
                        "rest.bind-address", "127.0.0.1")));
        KafkaSource<String> source = KafkaSource.<String>builder()
                .setBootstrapServers(arguments[0])
                .setTopics(arguments[1])
                .setGroupId("flink")
                .setStartingOffsets(OffsetsInitializer.earliest())
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build();
        try (CloseableIterator<String> values = environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "kafka")
                .executeAndCollect()) {
            values.forEachRemaining(System.out::println);
        }
    }
}
