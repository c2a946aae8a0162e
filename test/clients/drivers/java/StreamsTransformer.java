import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;

/**
 * The driver of Kafka Streams with exactly_once_v2, which has only the action transform. Each record passes a repartition
 * topic and a store with a compacted changelog. The output has its value twice if the store has received it twice.
 */
public final class StreamsTransformer {
  public static void main(String[] arguments) throws IOException {
    var settings = JavaDriver.getConnectionSettings();
    settings.put("application.id", JavaDriver.TOPIC);
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("state.dir", Files.createTempDirectory(Path.of(System.getenv("STATE_DIRECTORY")), arguments[1]).toString());
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    settings.put("session.timeout.ms", "6000");
    settings.put("heartbeat.interval.ms", "1000");
    var builder = new StreamsBuilder();
    builder.<String, String>stream(JavaDriver.TOPIC)
        .repartition()
        .groupByKey()
        .reduce(String::concat, Materialized.<String, String>as(Stores.inMemoryKeyValueStore("values")).withCachingDisabled())
        .toStream()
        .peek((key, value) -> JavaDriver.printEvent("consumed %s -1 -1", key))
        .to(JavaDriver.TOPIC + "-output");
    var streams = new KafkaStreams(builder.build(), settings);
    streams.setUncaughtExceptionHandler(error -> {
      JavaDriver.printEvent("failed %s, caused by %s", error, error.getCause());
      return StreamThreadExceptionResponse.REPLACE_THREAD;
    });
    streams.start();
  }
}
