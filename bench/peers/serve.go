package main

import (
	"context"
	"fmt"

	"github.com/spf13/pflag"
)

// The values of --server.
const (
	kafkaServer         = "kafka"
	unsyncedKafkaServer = "unsynced-kafka"
)

// serverConfig holds the flags of `churnlog serve`, so that devcluster can run every system.
type serverConfig struct {
	name, dataDirectory, runtimeDirectory    string
	clientAddress, peerAddress, adminAddress string
	peerAddresses                            []string
	secretFile                               string
	kafkaLibraryDirectory                    string
	kafkaControllers                         []string
}

// runServer runs one node until ctx ends.
func runServer(ctx context.Context, arguments []string) error {
	var config serverConfig
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	server := flags.String("server", "", "")
	flags.StringVar(&config.name, "name", "", "")
	flags.StringVar(&config.dataDirectory, "data-dir", "", "")
	flags.StringVar(&config.runtimeDirectory, "runtime-dir", "", "")
	flags.StringVar(&config.clientAddress, "kafka-listen", "", "")
	flags.StringVar(&config.peerAddress, "peer-listen", "", "")
	flags.StringVar(&config.adminAddress, "admin-listen", "", "")
	flags.StringSliceVar(&config.peerAddresses, "join", nil, "")
	flags.StringVar(&config.secretFile, "secret-file", "", "")
	flags.StringVar(&config.kafkaLibraryDirectory, "kafka-libs", "", "")
	flags.StringSliceVar(&config.kafkaControllers, "kafka-controllers", nil, "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	switch *server {
	case kafkaServer, unsyncedKafkaServer:
		return serveKafka(ctx, &config, *server == kafkaServer)
	default:
		return fmt.Errorf("unknown --server %q", *server)
	}
}
