// Command go_driver is the driver of the Go clients. Its first argument names the
// client; ../README.md describes the others. It is a module of its own, so that
// churnlog does not depend on these clients.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime/debug"
	"strings"
)

type client struct {
	modulePath string
	produce    func(config connectionConfig, settings []string) error
	consume    func(config connectionConfig) error
	transform  func(config connectionConfig, transactionalID string) error // or nil
}

var clients = map[string]client{
	"franz-go": {"github.com/twmb/franz-go", produceWithFranz, consumeWithFranz, transformWithFranz},
	"kafka-go": {"github.com/segmentio/kafka-go", produceWithKafkaGo, consumeWithKafkaGo, nil},
	"sarama":   {"github.com/IBM/sarama", produceWithSarama, consumeWithSarama, transformWithSarama},
}

type connectionConfig struct {
	brokers []string
	topic   string
	// The other fields are zero without SASL.
	mechanism, user, password string
	tls                       *tls.Config
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	if err := runDriver(os.Args[1:]); err != nil {
		printFailure(err)
		os.Exit(1)
	}
}

func runDriver(arguments []string) error {
	if len(arguments) < 2 {
		return fmt.Errorf("expected a client and a command, actual %q", arguments)
	}
	client, isKnown := clients[arguments[0]]
	if !isKnown {
		return fmt.Errorf("unknown client %q", arguments[0])
	}
	config, err := readConnectionConfig()
	if err != nil {
		return err
	}
	switch arguments[1] {
	case "version":
		return printVersion(client.modulePath)
	case "produce":
		return client.produce(config, arguments[2:])
	case "consume":
		go exitAtEndOfInput()
		return client.consume(config)
	case "transform":
		if client.transform != nil && len(arguments) == 3 {
			return client.transform(config, arguments[2])
		}
	}
	return fmt.Errorf("expected version, produce, consume or transform, actual %q", arguments[1:])
}

func readConnectionConfig() (connectionConfig, error) {
	config := connectionConfig{
		brokers:   strings.Split(os.Getenv("BROKERS"), ","),
		topic:     os.Getenv("TOPIC"),
		mechanism: os.Getenv("SASL_MECHANISM"),
		user:      os.Getenv("SASL_USER"),
		password:  os.Getenv("SASL_PASSWORD"),
	}
	if os.Getenv("CA_FILE") == "" {
		return config, nil
	}
	certificate, err := os.ReadFile(os.Getenv("CA_FILE"))
	config.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	config.tls.RootCAs.AppendCertsFromPEM(certificate)
	if path := os.Getenv("CERTIFICATE_FILE"); path != "" && err == nil {
		config.mechanism, config.tls.Certificates = "", make([]tls.Certificate, 1)
		config.tls.Certificates[0], err = tls.LoadX509KeyPair(path, os.Getenv("KEY_FILE"))
	}
	return config, err
}

func printVersion(modulePath string) error {
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, module := range build.Deps {
			if module.Path == modulePath {
				fmt.Println(strings.TrimPrefix(module.Version, "v"))
				return nil
			}
		}
	}
	return errors.New("the build information does not list " + modulePath)
}

// applySettings calls the function that supported has for each setting.
func applySettings(settings []string, supported map[string]func()) error {
	for _, setting := range settings {
		apply, isSupported := supported[setting]
		if !isSupported {
			return fmt.Errorf("unsupported setting %q", setting)
		}
		apply()
	}
	return nil
}

func sendInput(send func(key, value []byte)) error {
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		key, value, _ := strings.Cut(lines.Text(), " ")
		send([]byte(key), []byte(value))
	}
	return lines.Err()
}

func exitAtEndOfInput() {
	_, _ = io.Copy(io.Discard, os.Stdin) // an error also ends the input
	os.Exit(0)
}

func printRecord(kind string, key []byte, partition int32, offset int64) {
	fmt.Printf("%s %s %d %d\n", kind, key, partition, offset)
}

func printFailure(err error) { fmt.Println("failed", strings.ReplaceAll(err.Error(), "\n", " ")) }
