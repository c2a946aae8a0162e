// Package clients runs real Kafka clients against a local cluster while its nodes are
// rebuilt, restarted or killed, and checks what their applications observe.
//
// Each client has a topic, a producer and a consumer group of its own. They run as
// child processes, the drivers that drivers/README.md describes. The script install
// puts the drivers and their libraries in one directory.
package clients

// Client is a Kafka client library with one set of settings.
type Client struct {
	Name string
	// command starts the driver, from the directory in which it is installed.
	command []string
	// The settings are those that differ from the library's defaults.
	producerSettings, consumerSettings []string
	// variables override those of the testbed.
	variables    []string
	isIdempotent bool
	// supportsFleet means that the driver can run several producers, and consume several topics.
	supportsFleet bool
	defects       []defect
}

// defect is an anomaly that a node cannot prevent if it exits within its default
// --shutdown-timeout or --removal-grace. docs/clients.md describes each one.
type defect struct {
	anomaly       Anomaly
	scenarioNames []string
}

var plannedChanges = []string{"rebuild", "restart"}

var (
	// The client finds a new coordinator only by joining its group again.
	rejoinsGroup = defect{rejoin, plannedChanges}
	// kafka-go stops committing before it stops delivering, when it joins again.
	repeatsLastDelivery = defect{repeatedLastDelivery, plannedChanges}
	// kafka-go requests no acknowledgement.
	ignoresLoss = defect{lostRecord, []string{"crash"}}
	// The client stays with a node until it is disconnected, which can interrupt a request.
	// kafka-python 2.0 then fails the send, and others repeat it.
	failsAtDisconnect   = defect{disconnectedSend, plannedChanges}
	repeatsAtDisconnect = defect{duplicateRecord, plannedChanges}
	// kafkajs does not retry the partitions whose new leader has answered another part of the send.
	skipsRetry = defect{lostRecord, []string{"crash"}}
)

var (
	saramaCommand            = []string{"./go_driver", "sarama"}
	kafkaGoCommand           = []string{"./go_driver", "kafka-go"}
	confluentKafkaCommand    = []string{"conda/bin/python", "confluent_kafka_driver.py"}
	kafkaPythonCommand       = []string{"conda/bin/python", "kafka_python_driver.py"}
	kafkaPythonDebianCommand = []string{"bin/python3", "kafka_python_driver.py"}
	kafkajsCommand           = []string{"node", "kafkajs_driver.js"}
)

// javaClient limits the memory and the compiler threads of the JVM, because a run starts several.
var javaClient = Client{
	Name: "java", isIdempotent: true, supportsFleet: true,
	command: []string{"java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", "java:java/*", "JavaDriver"},
}

// defaultClients have no settings.
var defaultClients = []Client{
	javaClient,
	{Name: "franz-go", command: []string{"./go_driver", "franz-go"}, isIdempotent: true, supportsFleet: true},
	{Name: "sarama", command: saramaCommand},
	{Name: "kafka-go", command: kafkaGoCommand, defects: []defect{rejoinsGroup, repeatsLastDelivery, ignoresLoss}},
	{Name: "kcat", command: []string{"./kcat_driver"}},
	{Name: "confluent-kafka-debian", command: []string{"bin/python3", "confluent_kafka_driver.py"}, supportsFleet: true},
	{Name: "confluent-kafka", command: confluentKafkaCommand, supportsFleet: true},
	{Name: "kafka-python-debian", command: kafkaPythonDebianCommand, defects: []defect{failsAtDisconnect}},
	{Name: "kafka-python", command: kafkaPythonCommand, defects: []defect{repeatsAtDisconnect}},
	{Name: "kafkajs", command: kafkajsCommand, defects: []defect{rejoinsGroup, repeatsAtDisconnect, skipsRetry}},
}

// configuredClients have the settings that avoid a defect or enable idempotence.
var configuredClients = []Client{
	{
		Name: "sarama-idempotent", command: saramaCommand, isIdempotent: true,
		producerSettings: []string{"Producer.Idempotent=true", "Producer.RequiredAcks=WaitForAll", "Net.MaxOpenRequests=1"},
	},
	{
		Name: "kafka-go-acks", command: kafkaGoCommand, defects: []defect{rejoinsGroup, repeatsLastDelivery},
		producerSettings: []string{"RequiredAcks=RequireAll", "BatchTimeout=5ms"},
	},
	{
		Name: "confluent-kafka-idempotent", command: confluentKafkaCommand, isIdempotent: true, supportsFleet: true,
		producerSettings: []string{"enable.idempotence=true"},
	},
	{
		Name: "kafka-python-debian-refresh", command: kafkaPythonDebianCommand,
		producerSettings: []string{"metadata_max_age_ms=3000", "max_in_flight_requests_per_connection=1"},
	},
	{
		Name: "kafka-python-idempotent", command: kafkaPythonCommand, isIdempotent: true,
		producerSettings: []string{"enable_idempotence=true"},
	},
	{
		Name: "kafkajs-idempotent", command: kafkajsCommand, isIdempotent: true, defects: []defect{rejoinsGroup},
		producerSettings: []string{"idempotent=true", "onePartitionPerSend=true"}, consumerSettings: []string{"maxWaitTimeInMs=100"},
	},
}
