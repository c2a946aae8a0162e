// Command run performs one audit, and exits with status 1 after a violation. See ../README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/test/audit"
	"github.com/churnlog/churnlog/test/audit/client"
)

const minNodeCount = 5

func parseFlags() (config audit.Config, err error) {
	pflag.StringVar(&config.BinaryPath, "binary", "bin/churnlog", "the executable under test")
	pflag.StringVar(&config.PreviousBinaryPath, "previous-binary", "", "the release from which the cluster is upgraded")
	pflag.StringVar(&config.ClientsDirectory, "clients", "bin/clients", "the directory of `make install-clients`, or empty for only franz-go")
	pflag.StringVar(&config.OutputDirectory, "output-dir", os.TempDir(), "gets one directory, which is deleted if the run passes")
	pflag.Uint64Var(&config.Seed, "seed", uint64(rand.Uint32()), "selects the faults")
	pflag.IntVar(&config.RoundCount, "rounds", 12, "rounds of concurrent faults")
	pflag.IntVar(&config.NodeCount, "nodes", minNodeCount, "at least two more than --replicas")
	pflag.IntVar(&config.ReplicaCount, "replicas", 3, "initial replicas of each topic, at least 3")
	pflag.IntVar(&config.BasePort, "base-port", 0, "the first of 20 ports per node, or 0 for free ports")
	pflag.IntVar(&config.BackupInterval, "backup-interval", 6, "rounds between backups, or 0 for none")
	pflag.DurationVar(&config.MaxFaultDuration, "max-fault-duration", 8*time.Second, "longest time that a fault lasts")
	pflag.StringSliceVar(&config.FaultNames, "faults", nil, "any of "+strings.Join(audit.ListFaultNames(), ", "))
	pflag.BoolVar(&config.HasTransactions, "transactions", false, "add transactional producers and a pipeline")
	pflag.BoolVar(&config.HasACLs, "acls", false, "secure the cluster, and change and probe ACLs")
	pflag.BoolVar(&config.HasVolumes, "volumes", false, "mount a loop device for each node, and add power losses and full disks; needs root")
	pflag.BoolVar(&config.HasClockSteps, "clock-steps", false, "add wrong clocks; --binary must be from test/audit/build-instrumented")
	pflag.BoolVar(&config.HasZones, "zones", false, "spread the nodes over three zones, and read within them")
	pflag.BoolVar(&config.HasConsumerProtocol, "consumer-protocol", false, "use KIP-848 in groups, and check the owners of partitions")
	pflag.BoolVar(&config.HasQuotas, "quotas", false, "add throttled clients, and change quotas; needs --acls")
	pflag.BoolVar(&config.HasPasswordChanges, "passwords", false, "change a password through Kafka's API; needs --acls")
	applicationNames := slices.Sorted(maps.Keys(client.WorkerCommands))
	pflag.StringSliceVar(&config.ApplicationNames, "applications", nil, "exactly-once workers, which are killed and paused: any of "+strings.Join(applicationNames, ", "))
	pflag.BoolVar(&config.HasOverload, "overload", false, "make the user of the first application overload the cluster; needs --acls")
	pflag.BoolVar(&config.HasOnlyPlannedChanges, "planned", false, "inject only planned changes, beside a producer without idempotence")
	pflag.Parse()
	if config.ReplicaCount < 3 || config.NodeCount < config.ReplicaCount+2 || config.MaxFaultDuration < time.Second {
		return config, fmt.Errorf("expected --replicas >= 3, --nodes >= --replicas + 2 and --max-fault-duration >= 1s, actual %d, %d and %v",
			config.ReplicaCount, config.NodeCount, config.MaxFaultDuration)
	}
	if (config.HasClockSteps || config.HasConsumerProtocol) && config.PreviousBinaryPath != "" {
		return config, errors.New("--clock-steps and --consumer-protocol cannot be combined with --previous-binary")
	}
	if (config.HasQuotas || config.HasPasswordChanges) && !config.HasACLs {
		return config, errors.New("--quotas and --passwords need --acls")
	}
	if config.HasOverload && (!config.HasACLs || len(config.ApplicationNames) < 2 || config.PreviousBinaryPath != "") {
		return config, errors.New("--overload needs --acls and at least two --applications, and cannot be combined with --previous-binary")
	}
	for _, name := range config.ApplicationNames {
		if !slices.Contains(applicationNames, name) || config.ClientsDirectory == "" {
			return config, fmt.Errorf("--applications needs --clients and names among %v, actual %q", applicationNames, name)
		}
	}
	for _, name := range config.FaultNames {
		if !slices.Contains(audit.ListFaultNames(), name) {
			return config, fmt.Errorf("--faults has the unknown name %q", name)
		}
	}
	if config.OutputDirectory, err = filepath.Abs(config.OutputDirectory); err == nil {
		config.OutputDirectory, err = os.MkdirTemp(config.OutputDirectory, fmt.Sprintf("audit-%d-", config.Seed))
	}
	config.Log = os.Stderr
	return config, err
}

func main() {
	config, err := parseFlags()
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("seed %d, output in %s", config.Seed, config.OutputDirectory)
	report, err := audit.Run(context.Background(), config)
	if err != nil {
		log.Fatal(err)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(report); err != nil || len(report.Violations) > 0 {
		log.Fatalf("%d kinds of violations; the logs and the history are in %s", len(report.Violations), config.OutputDirectory)
	}
	if err := os.RemoveAll(config.OutputDirectory); err != nil {
		log.Fatal(err)
	}
}
