package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// The values of --server.
const (
	dragonboatServer        = "dragonboat"
	jetStreamServer         = "jetstream"
	unsyncedJetStreamServer = "unsynced-jetstream"
	kafkaServer             = "kafka"
	unsyncedKafkaServer     = "unsynced-kafka"
)

// serverConfig holds the flags of `churnlog serve`, so that devcluster can run every system.
type serverConfig struct {
	name, dataDirectory, runtimeDirectory    string
	clientAddress, peerAddress, adminAddress string
	peerAddresses                            []string
	secretFile                               string
	tlsConfig                                *tls.Config // nil without secretFile
	dragonboatShardCount                     uint64
	kafkaLibraryDirectory                    string
	kafkaControllers                         []string
}

// runServer runs one node until ctx ends.
func runServer(ctx context.Context, arguments []string) (err error) {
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
	flags.Uint64Var(&config.dragonboatShardCount, "dragonboat-shards", 0, "")
	flags.StringVar(&config.kafkaLibraryDirectory, "kafka-libs", "", "")
	flags.StringSliceVar(&config.kafkaControllers, "kafka-controllers", nil, "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if config.tlsConfig, err = loadTLSConfig(config.secretFile); err != nil {
		return err
	}
	switch *server {
	case dragonboatServer:
		return serveDragonboat(ctx, &config)
	case jetStreamServer, unsyncedJetStreamServer:
		return serveJetStream(ctx, &config, *server == jetStreamServer)
	case kafkaServer, unsyncedKafkaServer:
		return serveKafka(ctx, &config, *server == kafkaServer)
	default:
		return fmt.Errorf("unknown --server %q", *server)
	}
}

// loadTLSConfig returns the settings that churnlog's nodes use among themselves, for both
// ends of a connection, or nil if secretFile is empty.
func loadTLSConfig(secretFile string) (*tls.Config, error) {
	if secretFile == "" {
		return nil, nil
	}
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: secretFile, Hosts: []string{"127.0.0.1"}, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	return keyring.GetPeerTLSConfig(), nil
}
