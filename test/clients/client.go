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
	// settings are the producer settings that differ from the library's defaults.
	settings     []string
	isIdempotent bool
}

// Clients lists all clients. docs/clients.md explains those that have settings.
var Clients = []Client{
	{Name: "franz-go", command: []string{"./go_driver", "franz-go"}, isIdempotent: true},
	{Name: "sarama", command: []string{"./go_driver", "sarama"}},
	{Name: "kafka-go", command: []string{"./go_driver", "kafka-go"}},
	{Name: "kafka-go-acks", command: []string{"./go_driver", "kafka-go"}, settings: []string{"RequiredAcks=RequireAll", "BatchTimeout=5ms"}},
	{Name: "kcat", command: []string{"./kcat_driver"}},
	{Name: "confluent-kafka-debian", command: []string{"bin/python3", "confluent_kafka_driver.py"}},
	{Name: "confluent-kafka", command: []string{"conda/bin/python", "confluent_kafka_driver.py"}},
	{Name: "kafka-python-debian", command: []string{"bin/python3", "kafka_python_driver.py"}},
	{Name: "kafka-python", command: []string{"conda/bin/python", "kafka_python_driver.py"}},
	{Name: "kafkajs", command: []string{"node", "kafkajs_driver.js"}},
}
