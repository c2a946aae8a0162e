import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The driver of Flink's exactly-once sink, which has only the action transform. It resumes from its last checkpoint, and logs in only with SCRAM. */
public final class FlinkTransformer {
  private static final String BROKERS = System.getenv("BROKERS");
  private static final String TOPIC = System.getenv("TOPIC");

  private static final class Decoder implements KafkaRecordDeserializationSchema<Tuple2<byte[], byte[]>> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Tuple2<byte[], byte[]>> output) {
      output.collect(Tuple2.of(record.key(), record.value()));
    }

    @Override
    public TypeInformation<Tuple2<byte[], byte[]>> getProducedType() {
      return Types.TUPLE(Types.PRIMITIVE_ARRAY(Types.BYTE), Types.PRIMITIVE_ARRAY(Types.BYTE));
    }
  }

  private static final class Encoder implements KafkaRecordSerializationSchema<Tuple2<byte[], byte[]>> {
    @Override
    public ProducerRecord<byte[], byte[]> serialize(Tuple2<byte[], byte[]> record, KafkaSinkContext context, Long timestampMillis) {
      return new ProducerRecord<>(TOPIC + "-output", record.f0, record.f1);
    }
  }

  private static Optional<Path> findLastCheckpoint(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      return paths.filter(path -> path.endsWith("_metadata")).map(Path::getParent)
          .max(Comparator.comparingLong(path -> Long.parseLong(path.getFileName().toString().substring("chk-".length()))));
    }
  }

  private static Properties getSecuritySettings() {
    var settings = new Properties();
    if (System.getenv("SASL_MECHANISM") != null) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", System.getenv("CA_FILE"));
      settings.put("sasl.mechanism", System.getenv("SASL_MECHANISM"));
      settings.put("sasl.jaas.config", "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
          .formatted(System.getenv("SASL_USER"), System.getenv("SASL_PASSWORD")));
    }
    return settings;
  }

  public static void main(String[] arguments) throws Exception {
    var directory = Files.createDirectories(Path.of(System.getenv("STATE_DIRECTORY"), arguments[1]));
    var settings = new Configuration();
    settings.setString("parallelism.default", "2");
    settings.setString("rest.bind-address", "127.0.0.1");
    settings.setString("jobmanager.bind-host", "127.0.0.1");
    settings.setString("io.tmp.dirs", System.getenv("STATE_DIRECTORY"));
    settings.setString("execution.checkpointing.interval", "500ms");
    settings.setString("execution.checkpointing.dir", directory.toUri().toString());
    settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    findLastCheckpoint(directory).ifPresent(path -> settings.setString("execution.state-recovery.path", path.toUri().toString()));
    var source = KafkaSource.<Tuple2<byte[], byte[]>>builder()
        .setProperties(getSecuritySettings()).setProperty("isolation.level", "read_committed")
        .setBootstrapServers(BROKERS).setTopics(TOPIC).setGroupId(TOPIC).setDeserializer(new Decoder()).build();
    var sink = KafkaSink.<Tuple2<byte[], byte[]>>builder()
        .setBootstrapServers(BROKERS).setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).setTransactionalIdPrefix(arguments[1])
        .setKafkaProducerConfig(getSecuritySettings()).setRecordSerializer(new Encoder()).build();
    var environment = StreamExecutionEnvironment.createLocalEnvironment(settings);
    environment.fromSource(source, WatermarkStrategy.noWatermarks(), "input").uid("input").sinkTo(sink).uid("output");
    environment.execute();
  }
}
