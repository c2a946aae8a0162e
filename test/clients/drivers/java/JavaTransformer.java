import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The action transform of JavaDriver. */
final class JavaTransformer {
  private static final int ABORT_PERIOD = 5;

  static void transformRecords(String transactionalId) {
    var producerSettings = JavaDriver.getConnectionSettings();
    producerSettings.put("transactional.id", transactionalId);
    producerSettings.put("transaction.timeout.ms", "10000");
    var consumerSettings = JavaDriver.getConsumerSettings();
    consumerSettings.put("isolation.level", "read_committed");
    consumerSettings.put("enable.auto.commit", "false");
    consumerSettings.put("auto.offset.reset", "earliest");
    if (consumerSettings.get("group.protocol").equals("classic")) {
      consumerSettings.put("session.timeout.ms", "6000");
      consumerSettings.put("heartbeat.interval.ms", "1000");
    }
    try {
      var producer = new KafkaProducer<>(producerSettings, new StringSerializer(), new StringSerializer());
      producer.initTransactions();
      var consumer = new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer());
      consumer.subscribe(List.of(JavaDriver.TOPIC));
      for (int count = 1; ; ) {
        count += runTransaction(consumer, producer, count % ABORT_PERIOD != 0) ? 1 : 0;
      }
    } catch (KafkaException error) {
      JavaDriver.printEvent("failed %s, caused by %s", error, error.getCause());
      System.exit(1);
    }
  }

  /** Returns false if no record has arrived. */
  private static boolean runTransaction(KafkaConsumer<String, String> consumer, KafkaProducer<String, String> producer, boolean commits) {
    var records = consumer.poll(Duration.ofSeconds(1));
    if (records.isEmpty()) {
      return false;
    }
    producer.beginTransaction();
    records.forEach(record -> producer.send(new ProducerRecord<>(JavaDriver.TOPIC + "-output", record.key(), record.value())));
    producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
    if (commits) {
      producer.commitTransaction();
      records.forEach(record -> JavaDriver.printEvent("acknowledged %s -1 -1", record.key()));
      return true;
    }
    producer.flush();
    producer.abortTransaction();
    var committed = consumer.committed(Set.copyOf(records.partitions()));
    records.partitions().forEach(partition -> consumer.seek(partition, committed.get(partition) == null ? 0 : committed.get(partition).offset()));
    return true;
  }
}
