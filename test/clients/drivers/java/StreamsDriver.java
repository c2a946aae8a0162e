import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * Writes the greatest value of each key in TOPIC-events to TOPIC-maxima: from a table under the key with the
 * prefix "table-", and from a window under that with "window-". It starts without local state, and ends with its input.
 */
public final class StreamsDriver {
  private static String selectGreater(String first, String second) {
    return first.compareTo(second) > 0 ? first : second;
  }

  public static void main(String[] arguments) throws Exception {
    var team = System.getenv("TOPIC");
    var builder = new StreamsBuilder();
    var groups = builder.<String, String>stream(team + "-events").groupBy((key, value) -> key);
    groups.reduce(StreamsDriver::selectGreater).toStream().selectKey((key, value) -> "table-" + key).to(team + "-maxima");
    groups.windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(36500))).reduce(StreamsDriver::selectGreater).toStream()
        .map((window, value) -> KeyValue.pair("window-" + window.key(), value)).to(team + "-maxima");

    var settings = JavaDriver.getConnectionSettings();
    settings.put("application.id", team + "-application");
    settings.put("state.dir", Files.createTempDirectory(Path.of(System.getenv("STATE_DIRECTORY")), team).toString());
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    settings.put("commit.interval.ms", 100);
    settings.put("group.instance.id", team); // a successor need not wait for the session timeout
    var streams = new KafkaStreams(builder.build(), settings);
    streams.setUncaughtExceptionHandler(failure -> {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
      return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
    });
    streams.start();
    System.in.readAllBytes();
    streams.close();
  }
}
