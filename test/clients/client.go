// Package clients runs real Kafka clients against a local cluster while its nodes are
// rebuilt, restarted or killed, and checks what their applications observe.
//
// Each client has a topic, a producer and a consumer group of its own. They run as
// child processes, the drivers that drivers/README.md describes. The script install
// puts the drivers and their libraries in one directory.
package clients

// Client is a Kafka client library with one set of producer settings.
type Client struct {
	Name string
	// command starts the driver, from the directory in which it is installed.
	command []string
	// The settings are those that differ from the library's defaults.
	producerSettings, consumerSettings []string
	isIdempotent                       bool
}

var (
	saramaCommand         = []string{"./go_driver", "sarama"}
	kafkaGoCommand        = []string{"./go_driver", "kafka-go"}
	confluentKafkaCommand = []string{"conda/bin/python", "confluent_kafka_driver.py"}
	kafkaPythonCommand    = []string{"conda/bin/python", "kafka_python_driver.py"}
	kafkajsCommand        = []string{"node", "kafkajs_driver.js"}
)

// Clients lists all clients. docs/clients.md explains those that have settings.
var Clients = []Client{
	{Name: "franz-go", command: []string{"./go_driver", "franz-go"}, isIdempotent: true},
	{Name: "sarama", command: saramaCommand},
	{Name: "sarama-idempotent", command: saramaCommand, isIdempotent: true,
		producerSettings: []string{"Producer.Idempotent=true", "Producer.RequiredAcks=WaitForAll", "Net.MaxOpenRequests=1"}},
	{Name: "kafka-go", command: kafkaGoCommand},
	{Name: "kafka-go-acks", command: kafkaGoCommand, producerSettings: []string{"RequiredAcks=RequireAll", "BatchTimeout=5ms"}},
	{Name: "kcat", command: []string{"./kcat_driver"}},
	{Name: "confluent-kafka-debian", command: []string{"bin/python3", "confluent_kafka_driver.py"}},
	{Name: "confluent-kafka", command: confluentKafkaCommand},
	{Name: "confluent-kafka-idempotent", command: confluentKafkaCommand, isIdempotent: true, producerSettings: []string{"enable.idempotence=true"}},
	{Name: "kafka-python-debian", command: []string{"bin/python3", "kafka_python_driver.py"}},
	{Name: "kafka-python", command: kafkaPythonCommand},
	{Name: "kafka-python-idempotent", command: kafkaPythonCommand, isIdempotent: true, producerSettings: []string{"enable_idempotence=true"}},
	{Name: "kafkajs", command: kafkajsCommand},
	{Name: "kafkajs-idempotent", command: kafkajsCommand, isIdempotent: true, producerSettings: []string{"idempotent=true", "onePartitionPerSend=true"}, consumerSettings: []string{"maxWaitTimeInMs=100"}},
}
