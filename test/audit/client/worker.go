package client

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
)

var javaCommand = []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-Dorg.slf4j.simpleLogger.showDateTime=true"}

var streamsCommand = slices.Concat(javaCommand, []string{"-Xmx256m", "-cp", "java:java/*", "StreamsTransformer"})

// WorkerCommands has the drivers of test/clients that copy a topic in transactions, by the name of their application.
var WorkerCommands = map[string][]string{
	"java":       slices.Concat(javaCommand, []string{"-Xmx256m", "-cp", "java:java/*", "JavaDriver"}),
	"librdkafka": {"conda/bin/python", "confluent_kafka_driver.py"},
	"franz-go":   {"./go_driver", "franz-go"},
	"sarama":     {"./go_driver", "sarama"},
	"streams":    streamsCommand,
	"streams2":   streamsCommand,
	"flink":      slices.Concat(javaCommand, []string{"-Xmx1g", "-cp", "flink:flink/*", "FlinkTransformer"}),
}

// NewWorkerCommand returns a process of application that copies options.Topic to the topic with the further suffix "-output".
func NewWorkerCommand(ctx context.Context, application, clientsDirectory, stateDirectory string, options Options) *exec.Cmd {
	words := slices.Concat(WorkerCommands[application], []string{"transform", options.TransactionalID})
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir = clientsDirectory
	command.Env = append(os.Environ(), "BROKERS="+strings.Join(options.Brokers, ","), "TOPIC="+options.Topic, "STATE_DIRECTORY="+stateDirectory, "RACK="+options.Zone)
	if options.CAFile != "" {
		command.Env = append(command.Env, "SASL_MECHANISM=SCRAM-SHA-512", "SASL_USER="+options.User, "SASL_PASSWORD="+options.Password, "CA_FILE="+options.CAFile)
	}
	if options.UsesConsumerProtocol {
		command.Env = append(command.Env, "GROUP_PROTOCOL=consumer")
	}
	return command
}
