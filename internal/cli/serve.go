package cli

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/node"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/logging"
)

func newServeCommand() *cobra.Command {
	config, logs := newDefaultNodeConfig(), logOptions{format: "text"}
	command := &cobra.Command{
		Use:   "serve --data-dir DIR",
		Short: "Run one node",
		Long: `Run one node.

The same command line serves the first start, a restart and a rebuild. A node with an
empty --data-dir joins the cluster of a --join node as a new incarnation, or waits for
"churnlog init". On SIGTERM or SIGINT it hands over its leaderships and exits with
status 0, as it does after it was removed or replaced.

If systemd is shutting the machine down, or on SIGUSR1, it also writes a shutdown record.
After a reboot of all machines, four of five voters then recover without the fifth.`,
		Example: `  # One node on loopback
  churnlog serve --data-dir data &
  churnlog init

  # One of many machines
  churnlog serve --data-dir /var/lib/churnlog --zone a --secret-file /etc/churnlog/secret \
    --kafka-listen :9092 --peer-listen :9093 --admin-listen :9094 \
    --join host-1:9093,host-2:9093,host-3:9093`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if config.RuntimeDirectory == "" && !command.Flags().Changed("runtime-dir") {
				config.UseDefaultRuntimeDirectory()
			}
			if err := config.Validate(); err != nil {
				return usageError{err}
			}
			node.AbortOnCrash()
			node.LimitProcessors(command.Context())
			if os.Getenv("GOMEMLIMIT") == "" {
				config.LimitMemory()
			}
			if os.Getenv("GOGC") == "" {
				node.PostponeFirstCollection()
			}
			go node.ReleaseIdleMemory(command.Context())
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) // either means only that the reader of the log has gone
			logQueue := logging.NewQueue(command.ErrOrStderr(), logs.newHandler)
			defer logQueue.Flush()
			command.SetErr(logQueue)
			config.Logger = logQueue.GetLogger()
			return node.Run(command.Context(), config)
		},
	}
	addServeFlags(command.Flags(), &config)
	logs.addFlags(command.Flags())
	return command
}

func newDefaultNodeConfig() node.Config {
	hostName, _ := os.Hostname() // without one, validation asks for a name
	return node.Config{
		Config: core.Config{
			Name:              hostName,
			PeerListenAddress: defaultPeerAddress,
			DeadNodeTimeout:   5 * time.Minute,
		},
		KafkaListenAddress: defaultKafkaAddress,
		AdminListenAddress: defaultAdminAddress,
		ShutdownTimeout:    15 * time.Second, // covers two metadata refreshes of kafka-go
		RemovalGrace:       30 * time.Second,
	}
}

func addServeFlags(flags *pflag.FlagSet, config *node.Config) {
	addString := func(target *string, name, usage string) { flags.StringVar(target, name, *target, usage) }
	addString(&config.Name, "name", "`label` for operators, reused across incarnations")
	addString(&config.DataDirectory, "data-dir", "`directory` of all persistent state (required)")
	addString(&config.RuntimeDirectory, "runtime-dir", "`directory` that survives a restart but not a reboot, and is never backed up (default: under /run, /tmp or /dev/shm)")
	addString(&config.KafkaListenAddress, "kafka-listen", "listen `address` for Kafka clients")
	addString(&config.PeerListenAddress, "peer-listen", "listen `address` for other nodes")
	addString(&config.AdminListenAddress, "admin-listen", "listen `address` of the admin API")
	addString(&config.AdvertisedAddresses.Kafka, "kafka-advertise", "`address` that Kafka clients dial (default: from --kafka-listen)")
	addString(&config.AdvertisedAddresses.Peer, "peer-advertise", "`address` that other nodes dial (default: from --peer-listen)")
	addString(&config.AdvertisedAddresses.Admin, "admin-advertise", "`address` that commands dial (default: from --admin-listen)")
	flags.Var(newAddressListValue(&config.JoinAddresses), "join", "comma-separated peer addresses of any nodes")
	flags.Var(newClusterIDValue(&config.ExpectedClusterID), "cluster-id", "refuse to join any other cluster")
	addString(&config.Zone, "zone", "`label` of the node's failure domain, for placement")
	flags.Var(newSizeValue(&config.MemoryBytes), "memory", "memory budget, for nodes that share a machine (default: that of the machine or cgroup)")
	flags.Var(newDurationValue(&config.DeadNodeTimeout), "dead-node-timeout", "how long a node is unreachable before its replicas are rebuilt elsewhere")
	flags.Var(newDurationValue(&config.ShutdownTimeout), "shutdown-timeout", "limit on leader handover and client migration after SIGTERM")
	flags.Var(newDurationValue(&config.RemovalGrace), "removal-grace", "limit on how long a removed node answers clients that have not moved")
	addString(&config.SecretFile, "secret-file", "`file` with the cluster's secret; all listeners then use TLS and authenticate")
	addString(&config.CertificateFile, "tls-cert-file", "PEM `file` with the certificate chain for Kafka and admin clients (default: issued from the secret)")
	addString(&config.KeyFile, "tls-key-file", "PEM `file` with the key of --tls-cert-file")
	addString(&config.ClientCAFile, "client-ca-file", "PEM `file` with the authorities of client certificates, whose common name is the user")
	addString(&config.Tokens.KeySet, "oauth-key-set", "`path` or https URL of the JSON Web Key Set that verifies bearer tokens")
	addString(&config.Tokens.Issuer, "oauth-issuer", "`value` that the claim iss of a token must have")
	addString(&config.Tokens.Audience, "oauth-audience", "`value` that the claim aud of a token must include")
	flags.StringVar(&config.Tokens.UserClaim, "oauth-user-claim", auth.DefaultUserClaim, "`name` of the claim of a token that holds the user")
	addString(&config.RemoteCredentialsFile, "remote-credentials-file", "`file` with aws_access_key_id and aws_secret_access_key for remote storage in S3; reloaded on change")
	flags.BoolVar(&config.UsesCloudRole, "remote-cloud-role", false, "use the AWS role of this instance, task or pod for remote storage in S3")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow non-loopback listeners without authentication or encryption")
}

func newClusterIDValue(target *identity.ClusterID) pflag.Value {
	return parsedValue[identity.ClusterID]{target, "id", identity.ParseClusterID, func(clusterID identity.ClusterID) string {
		if clusterID.IsZero() {
			return ""
		}
		return clusterID.String()
	}}
}
