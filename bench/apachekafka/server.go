// Package apachekafka runs and operates Apache Kafka in KRaft mode, for the comparisons in
// bench/cluster and bench/peers. docs/benchmark.md describes the setup.
package apachekafka

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// clusterID is any 16 bytes in base64.
const clusterID = "Y2h1cm5sb2ctYmVuY2gtMQ"

var (
	//go:embed server.properties
	commonProperties string
	//go:embed durable.properties
	durableProperties string
)

// Server describes one Kafka process.
type Server struct {
	// LibraryDirectory has the jars that bench/cluster/kafka/install.sh downloads.
	LibraryDirectory string
	DataDirectory    string
	// RuntimeDirectory receives the generated configuration.
	RuntimeDirectory string
	NodeID           int
	// Controllers lists the quorum as ID@HOST:PORT. The process is a controller if NodeID is among them.
	Controllers []string
	IsBroker    bool
	// Client and Replication are the listeners of a broker, and Controller is that of a controller.
	Client, Replication, Controller Listener
	// SecretFile, if set, is a churnlog secret. Its holders can then connect as they do to churnlog.
	SecretFile string
	// IsDurable makes every replica sync each batch before it acknowledges it.
	IsDurable bool
	// HeapSize is in the JVM's notation, such as 6g.
	HeapSize string
	// Properties are NAME=VALUE lines that override all others.
	Properties []string
}

// Listener has two addresses of the form HOST:PORT.
type Listener struct{ ListenAddress, AdvertisedAddress string }

// Exec formats an empty data directory, and replaces this process with the `java` in PATH.
// It returns only after an error.
func (s *Server) Exec(ctx context.Context) error {
	javaPath, err := exec.LookPath("java")
	if err != nil {
		return err
	}
	if jars, _ := filepath.Glob(filepath.Join(s.LibraryDirectory, "kafka_*.jar")); len(jars) == 0 {
		return fmt.Errorf("directory %q has no Kafka jars: run bench/cluster/kafka/install.sh", s.LibraryDirectory)
	}
	if err := errors.Join(os.MkdirAll(s.RuntimeDirectory, 0o700), os.MkdirAll(s.DataDirectory, 0o700)); err != nil {
		return err
	}
	propertiesFile := filepath.Join(s.RuntimeDirectory, "server.properties")
	if err := s.writeProperties(propertiesFile); err != nil {
		return err
	}
	if err := s.formatStorage(ctx, propertiesFile); err != nil {
		return fmt.Errorf("format %q: %w", s.DataDirectory, err)
	}
	return syscall.Exec(javaPath, []string{
		"java", "-Xms" + s.HeapSize, "-Xmx" + s.HeapSize,
		"-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35", "-XX:G1HeapRegionSize=16M",
		"-XX:MetaspaceSize=96m", "-XX:MinMetaspaceFreeRatio=50", "-XX:MaxMetaspaceFreeRatio=80", "-XX:+ExplicitGCInvokesConcurrent",
		"-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch",
		"-XX:+PerfDisableSharedMem",     // a busy disk would otherwise prolong safepoints
		"-Ddata-dir=" + s.DataDirectory, // identifies the process for node.sh
		"-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-Dorg.slf4j.simpleLogger.showDateTime=true",
		"-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
		// While a broker is down, each fetcher would log a stack trace per replica.fetch.backoff.ms.
		"-Dorg.slf4j.simpleLogger.log.kafka.server.ReplicaFetcherThread=error",
		"-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient=error",
		"-cp", s.getClassPath(), "kafka.Kafka", propertiesFile,
	}, os.Environ())
}

func (s *Server) getClassPath() string { return filepath.Join(s.LibraryDirectory, "*") }

func (s *Server) isController() bool {
	return slices.ContainsFunc(s.Controllers, func(voter string) bool { return strings.HasPrefix(voter, fmt.Sprint(s.NodeID, "@")) })
}

func (s *Server) writeProperties(path string) error {
	var roles, listenURLs, advertisedURLs []string
	addListener := func(name string, listener Listener) {
		listenURLs = append(listenURLs, name+"://"+listener.ListenAddress)
		advertisedURLs = append(advertisedURLs, name+"://"+listener.AdvertisedAddress)
	}
	if s.IsBroker {
		roles = append(roles, "broker")
		addListener("CLIENT", s.Client)
		addListener("REPLICATION", s.Replication)
	}
	if s.isController() {
		roles = append(roles, "controller")
		addListener("CONTROLLER", s.Controller)
	}
	lines := []string{
		commonProperties,
		fmt.Sprint("node.id=", s.NodeID),
		"log.dirs=" + s.DataDirectory,
		"process.roles=" + strings.Join(roles, ","),
		"controller.quorum.voters=" + strings.Join(s.Controllers, ","),
		"listeners=" + strings.Join(listenURLs, ","),
		"advertised.listeners=" + strings.Join(advertisedURLs, ","),
	}
	if s.IsDurable {
		lines = append(lines, durableProperties)
	}
	securityLines, err := s.listSecurityProperties()
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.Join(slices.Concat(lines, securityLines, s.Properties), "\n")+"\n"), 0o600)
}

// formatStorage writes a broker's only file itself, so that a rebuild does not include the start of a second JVM.
func (s *Server) formatStorage(ctx context.Context, propertiesFile string) error {
	path := filepath.Join(s.DataDirectory, "meta.properties")
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if s.isController() {
		command := exec.CommandContext(ctx, "java", "-XX:TieredStopAtLevel=1", "-cp", s.getClassPath(),
			"kafka.tools.StorageTool", "format", "--cluster-id", clusterID, "--config", propertiesFile)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	directoryID := base64.RawURLEncoding.EncodeToString([]byte(rand.Text()[:16]))
	return os.WriteFile(path, fmt.Appendf(nil, "version=1\ncluster.id=%s\nnode.id=%d\ndirectory.id=%s\n", clusterID, s.NodeID, directoryID), 0o600)
}
