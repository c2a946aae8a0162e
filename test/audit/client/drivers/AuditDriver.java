import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One session of Apache Kafka's own client. process.go describes the protocol. */
public final class AuditDriver {
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Map<TopicPartition, OffsetAndMetadata> polledOffsets = new HashMap<>();
  private KafkaProducer<String, String> producer;
  private KafkaConsumer<String, String> consumer;

  public static void main(String[] arguments) throws IOException {
    var sessions = new HashMap<String, AuditDriver>();
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      var words = line.split(" ");
      var session = sessions.computeIfAbsent(words[0], id -> new AuditDriver());
      session.executor.execute(() -> System.out.println(words[0] + " " + session.answerRequest(words)));
      if (words[1].equals("close")) {
        sessions.remove(words[0]).executor.shutdown();
      }
    }
    System.exit(0);
  }

  private String answerRequest(String[] words) {
    var results = new ArrayList<>(List.of("ok"));
    try {
      switch (words[1]) {
        case "open" -> openClients(words[2].split(",", -1));
        case "send" -> sendRecords(Arrays.copyOfRange(words, 2, words.length), results);
        case "poll" -> pollRecords(results);
        case "commit-offsets" -> consumer.commitSync();
        case "begin" -> producer.beginTransaction();
        case "commit" -> commitTransaction();
        case "abort" -> producer.abortTransaction();
        case "close" -> closeClients();
        default -> throw new IllegalArgumentException("unknown command " + words[1]);
      }
      return String.join(" ", results);
    } catch (Exception error) {
      return "error " + describeError(error);
    }
  }

  private static String describeError(Throwable error) {
    return (error + (error.getCause() == null ? "" : ": " + error.getCause())).replaceAll("\\s", "_");
  }

  private static Properties getConnectionSettings(String[] fields) {
    var settings = new Properties();
    settings.put("bootstrap.servers", fields[0].replace(';', ','));
    if (!fields[1].isEmpty()) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", fields[1]);
      settings.put("sasl.mechanism", "PLAIN");
      settings.put("sasl.jaas.config",
          "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";".formatted(fields[2], fields[3]));
    }
    return settings;
  }

  private void openClients(String[] fields) {
    String compression = fields[4], transactionalId = fields[5], topic = fields[7], group = fields[9];
    if (topic.isEmpty() || !transactionalId.isEmpty()) {
      var settings = getConnectionSettings(fields);
      settings.put("compression.type", compression.isEmpty() ? "none" : compression);
      if (!transactionalId.isEmpty()) {
        settings.put("transactional.id", transactionalId);
        settings.put("transaction.timeout.ms", fields[6]);
      }
      producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
      if (!transactionalId.isEmpty()) {
        producer.initTransactions();
      }
    }
    if (topic.isEmpty()) {
      return;
    }
    var settings = getConnectionSettings(fields);
    settings.put("auto.offset.reset", "earliest");
    settings.put("client.rack", fields[12]);
    settings.put("enable.auto.commit", "false");
    settings.put("isolation.level", Boolean.parseBoolean(fields[10]) ? "read_committed" : "read_uncommitted");
    if (!group.isEmpty()) {
      settings.put("group.id", group);
      settings.putAll(Boolean.parseBoolean(fields[13]) ? Map.of("group.protocol", "consumer") : Map.of("session.timeout.ms", "10000"));
    }
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    if (group.isEmpty()) {
      consumer.assign(IntStream.range(0, Integer.parseInt(fields[8])).mapToObj(index -> new TopicPartition(topic, index)).toList());
    } else {
      consumer.subscribe(List.of(topic));
    }
  }

  private void sendRecords(String[] words, List<String> results) throws InterruptedException {
    var futures = new ArrayList<Future<RecordMetadata>>();
    for (var word : words) {
      var fields = word.split(",", -1);
      var record = new ProducerRecord<>(fields[0], Integer.valueOf(fields[1]), Long.valueOf(fields[3]), fields[4], fields[5].isEmpty() ? null : fields[5]);
      record.headers().add("id", fields[6].getBytes(StandardCharsets.UTF_8));
      futures.add(producer.send(record));
    }
    for (var future : futures) {
      try {
        results.add(Long.toString(future.get().offset()));
      } catch (ExecutionException error) {
        results.add(describeError(error.getCause()));
      }
    }
  }

  private void pollRecords(List<String> results) {
    polledOffsets.clear();
    for (var record : consumer.poll(Duration.ofMillis(200))) {
      polledOffsets.put(new TopicPartition(record.topic(), record.partition()), new OffsetAndMetadata(record.offset() + 1));
      results.add(record.topic() + "," + record.partition() + "," + record.offset() + "," + record.timestamp() + "," + record.key() + ","
          + Objects.toString(record.value(), "") + "," + new String(record.headers().lastHeader("id").value(), StandardCharsets.UTF_8));
    }
  }

  private void commitTransaction() {
    if (consumer != null) {
      producer.sendOffsetsToTransaction(polledOffsets, consumer.groupMetadata());
    }
    producer.commitTransaction();
  }

  private void closeClients() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
    if (consumer != null) {
      consumer.close();
    }
  }
}
