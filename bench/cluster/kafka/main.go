// Kafka runs and operates Apache Kafka for broker.sh and compare.sh. install.sh builds it
// as apache-kafka. Flags that churnlog also has keep their names and environment variables.
package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/bench/apachekafka"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

func main() {
	root := &cobra.Command{Use: "apache-kafka", Short: "Run and operate Apache Kafka for benchmarks", SilenceUsage: true}
	root.AddCommand(newServeCommand(), newCreateTopicCommand(), newDrainCommand(),
		newAdminCommand("wait", "Wait until every broker is live",
			func(ctx context.Context, admin *apachekafka.Admin) error { return admin.WaitForBrokers(ctx) }),
		newAdminCommand("balance", "Refill the empty brokers, wait until all replicas are in sync, and elect the preferred leaders",
			func(ctx context.Context, admin *apachekafka.Admin) error { return admin.BalanceCluster(ctx) }))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newServeCommand() *cobra.Command {
	var server apachekafka.Server
	command := &cobra.Command{
		Use: "serve", Short: "Run a broker or a controller from the jars in libs, beside this program", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := os.Executable()
			if err != nil {
				return err
			}
			server.LibraryDirectory = filepath.Join(filepath.Dir(path), "libs")
			return server.Exec(command.Context())
		},
	}
	flags := command.Flags()
	flags.String("name", "", "ignored")
	flags.StringVar(&server.DataDirectory, "data-dir", "", "directory of the logs")
	flags.StringVar(&server.RuntimeDirectory, "runtime-dir", "", "directory of the generated configuration")
	for name, listener := range map[string]*apachekafka.Listener{"kafka": &server.Client, "peer": &server.Replication, "admin": &server.Controller} {
		flags.StringVar(&listener.ListenAddress, name+"-listen", "", "listen address; kafka is for clients, peer for replication and admin for a controller")
		flags.StringVar(&listener.AdvertisedAddress, name+"-advertise", "", "address at which others reach --"+name+"-listen")
	}
	flags.IntVar(&server.NodeID, "node-id", 0, "ID of the broker or controller")
	flags.StringSliceVar(&server.Controllers, "controllers", nil, "all controllers, as ID@HOST:PORT")
	flags.BoolVar(&server.IsBroker, "broker", true, "false runs only a controller")
	flags.BoolVar(&server.IsDurable, "durable", false, "sync every batch before its acknowledgement")
	flags.StringVar(&server.HeapSize, "heap", "6g", "size of the JVM's heap")
	flags.StringArrayVar(&server.Properties, "property", nil, "NAME=VALUE that overrides a Kafka setting; can be repeated")
	addSecretFileFlag(command, &server.SecretFile)
	return command
}

func addSecretFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "secret-file", os.Getenv("CHURNLOG_SECRET_FILE"), "churnlog secret from which certificates and the login derive")
}

func newAdminCommand(name, description string, run func(context.Context, *apachekafka.Admin) error) *cobra.Command {
	var config apachekafka.AdminConfig
	var secretFile string
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringSliceVar(&config.Brokers, "brokers", strings.FieldsFunc(os.Getenv("CHURNLOG_BROKERS"), func(r rune) bool { return r == ',' }), "client addresses of all brokers")
	flags.Uint64Var(&config.ThrottleBytesPerSecond, "throttle", 0, "bytes per second and broker for reassignments; 0 is unlimited")
	flags.Uint16Var(&config.MaxMoveCount, "max-moves", 0, "partitions that are reassigned together; 0 is unlimited")
	timeout := flags.Duration("timeout", 10*time.Minute, "limit on the whole command")
	addSecretFileFlag(command, &secretFile)
	command.RunE = func(*cobra.Command, []string) (err error) {
		if secretFile != "" {
			if config.Credentials, err = auth.LoadSecretCredentials(secretFile); err != nil {
				return err
			}
		}
		admin, err := apachekafka.NewAdmin(config)
		if err != nil {
			return err
		}
		defer admin.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		return run(ctx, admin)
	}
	return command
}

func newCreateTopicCommand() *cobra.Command {
	var (
		topic          string
		partitionCount int32
		replicaCount   int16
		retentionTime  time.Duration
	)
	command := newAdminCommand("create-topic", "Wait for all brokers, and create a topic", func(ctx context.Context, admin *apachekafka.Admin) error {
		return admin.CreateTopic(ctx, topic, partitionCount, replicaCount, retentionTime)
	})
	flags := command.Flags()
	flags.StringVar(&topic, "topic", "events", "name of the topic")
	flags.Int32Var(&partitionCount, "partitions", 1, "number of partitions")
	flags.Int16Var(&replicaCount, "replicas", 5, "replicas per partition")
	flags.DurationVar(&retentionTime, "retention-time", 0, "how long a record is kept; 0 is Kafka's default")
	return command
}

func newDrainCommand() *cobra.Command {
	var brokerIDs []int32
	command := newAdminCommand("drain", "Reassign all replicas of some brokers, to empty brokers if there are any", func(ctx context.Context, admin *apachekafka.Admin) error {
		return admin.DrainBrokers(ctx, brokerIDs...)
	})
	command.Flags().Int32SliceVar(&brokerIDs, "node-id", nil, "IDs of the brokers")
	cobra.CheckErr(command.MarkFlagRequired("node-id"))
	return command
}
