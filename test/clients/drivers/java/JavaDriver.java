import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.internals.AppInfoParser;

/** The driver of Apache Kafka's own client; see ../README.md. */
public final class JavaDriver implements ConsumerRebalanceListener {
  private static final Map<String, String> ENVIRONMENT = System.getenv();
  static final String TOPIC = ENVIRONMENT.get("TOPIC");
  private static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));

  public static void main(String[] arguments) throws IOException {
    switch (arguments[0]) {
      case "version" -> System.out.println(AppInfoParser.getVersion());
      case "produce" -> produceRecords();
      case "consume" -> consumeRecords();
      case "transform" -> JavaTransformer.transformRecords(arguments[1]);
      default -> throw new IllegalArgumentException("expected version, transform, produce or consume, actual " + arguments[0]);
    }
  }

  static void printEvent(String format, Object... values) {
    System.out.println(format.formatted(values).replace('\n', ' '));
  }

  static Properties getConnectionSettings() {
    var settings = new Properties();
    settings.put("bootstrap.servers", ENVIRONMENT.get("BROKERS"));
    var mechanism = ENVIRONMENT.get("SASL_MECHANISM");
    if (mechanism == null) {
      return settings;
    }
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", ENVIRONMENT.get("CA_FILE"));
    settings.put("sasl.mechanism", mechanism);
    if (ENVIRONMENT.containsKey("CERTIFICATE_FILE")) {
      settings.put("security.protocol", "SSL");
      settings.put("ssl.keystore.type", "PEM");
      settings.put("ssl.keystore.certificate.chain", readNamedFile("CERTIFICATE_FILE"));
      settings.put("ssl.keystore.key", readNamedFile("KEY_FILE"));
    } else if (mechanism.equals("OAUTHBEARER")) {
      System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", ENVIRONMENT.get("TOKEN_URL"));
      settings.put("sasl.jaas.config", "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;");
      settings.put("sasl.login.callback.handler.class", "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler");
      settings.put("sasl.oauthbearer.token.endpoint.url", ENVIRONMENT.get("TOKEN_URL"));
      settings.put("sasl.oauthbearer.client.credentials.client.id", ENVIRONMENT.get("SASL_USER"));
      settings.put("sasl.oauthbearer.client.credentials.client.secret", ENVIRONMENT.get("SASL_PASSWORD"));
    } else {
      var module = mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
      settings.put("sasl.jaas.config", "org.apache.kafka.common.security.%s required username=\"%s\" password=\"%s\";"
          .formatted(module, ENVIRONMENT.get("SASL_USER"), ENVIRONMENT.get("SASL_PASSWORD")));
    }
    return settings;
  }

  private static String readNamedFile(String variable) {
    try {
      return Files.readString(Path.of(ENVIRONMENT.get(variable)));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void produceRecords() throws IOException {
    var producers = new HashMap<String, KafkaProducer<String, String>>();
    for (String line; (line = INPUT.readLine()) != null; ) {
      var fields = (line + " 0 " + TOPIC).split(" ");
      var producer = producers.computeIfAbsent(fields[2],
          name -> new KafkaProducer<>(getConnectionSettings(), new StringSerializer(), new StringSerializer()));
      producer.send(new ProducerRecord<>(fields[3], fields[0], fields[1]), (position, error) -> {
        if (error == null) {
          printEvent("acknowledged %s %d %d", fields[0], position.partition(), position.offset());
        } else {
          printEvent("failed %s", error);
        }
      });
    }
    producers.values().forEach(KafkaProducer::close);
  }

  private static void consumeRecords() {
    var inputReader = new Thread(() -> INPUT.lines().forEach(line -> {}));
    inputReader.setDaemon(true);
    inputReader.start();
    try (var consumer = new KafkaConsumer<>(getConsumerSettings(), new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(ENVIRONMENT.get("CONSUMED_TOPICS").split(",")), new JavaDriver());
      while (inputReader.isAlive()) {
        try {
          consumer.poll(Duration.ofSeconds(1)).forEach(record -> printEvent("consumed %s %d %d", record.key(), record.partition(), record.offset()));
        } catch (KafkaException error) {
          printEvent("failed %s", error);
        }
      }
    }
  }

  static Properties getConsumerSettings() {
    var settings = getConnectionSettings();
    settings.put("group.id", TOPIC);
    settings.put("group.protocol", ENVIRONMENT.getOrDefault("GROUP_PROTOCOL", "classic"));
    settings.put("client.rack", ENVIRONMENT.getOrDefault("RACK", ""));
    return settings;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    printEvent("rebalanced assigned %s", partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    printEvent("rebalanced revoked %s", partitions);
  }
}
