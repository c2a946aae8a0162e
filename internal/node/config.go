package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// Config holds the settings of a node. An empty advertised address is derived
// from its listen address. Errors name the settings by their `serve` flags.
type Config struct {
	core.Config

	KafkaListenAddress string
	AdminListenAddress string
	// SecretFile, if set, makes all three listeners use TLS and authenticate.
	SecretFile string
	// CertificateFile and KeyFile, if set, hold the certificate of the Kafka and admin listeners.
	CertificateFile, KeyFile string
	// ClientCAFile and Tokens, if set, let client certificates and bearer tokens identify users.
	ClientCAFile string
	Tokens       auth.TokenConfig
	// RemoteCredentialsFile or UsesCloudRole selects the credentials for an S3 object store.
	RemoteCredentialsFile string
	UsesCloudRole         bool
	// IsInsecure allows listeners beyond loopback without a SecretFile.
	IsInsecure bool
	// MemoryBytes, unless it is 0, lowers the memory budget, which is the size of the machine or cgroup.
	MemoryBytes int64
	// ShutdownTimeout limits leader handover and client migration after Run's context ends.
	ShutdownTimeout time.Duration
	// RemovalGrace limits how long a retired node answers clients that have not moved.
	RemovalGrace time.Duration
	Logger       *slog.Logger
	// Scheduler defaults to ossched.System. Tests set it to inject a wrong wall clock.
	Scheduler sched.Scheduler
}

// endpoint is one of the node's three listeners.
type endpoint struct {
	name              string
	listenAddress     string
	advertisedAddress *string
}

func (c *Config) listEndpoints() []endpoint {
	return []endpoint{
		{"kafka", c.KafkaListenAddress, &c.AdvertisedAddresses.Kafka},
		{"peer", c.PeerListenAddress, &c.AdvertisedAddresses.Peer},
		{"admin", c.AdminListenAddress, &c.AdvertisedAddresses.Admin},
	}
}

// Validate returns an error for the first setting that is missing, malformed or unsafe.
func (c *Config) Validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.RuntimeDirectory == "":
		return errors.New("--runtime-dir must not be empty")
	case c.SecretFile != "" && c.IsInsecure:
		return errors.New("--secret-file and --insecure exclude each other")
	case (c.CertificateFile == "") != (c.KeyFile == ""):
		return errors.New("--tls-cert-file and --tls-key-file need each other")
	case c.CertificateFile != "" && c.SecretFile == "":
		return errors.New("--tls-cert-file needs --secret-file")
	case (c.ClientCAFile != "" || c.Tokens.KeySet != "") && c.SecretFile == "":
		return errors.New("--client-ca-file and --oauth-key-set need --secret-file")
	case c.RemoteCredentialsFile != "" && c.UsesCloudRole:
		return errors.New("--remote-credentials-file and --remote-cloud-role exclude each other")
	case c.DeadNodeTimeout <= 0:
		return fmt.Errorf("--dead-node-timeout is %s and must be positive", c.DeadNodeTimeout)
	case c.ShutdownTimeout < 0:
		return fmt.Errorf("--shutdown-timeout is %s and must not be negative", c.ShutdownTimeout)
	case c.MemoryBytes != 0 && c.MemoryBytes < minMemoryBytes:
		return fmt.Errorf("--memory is %d bytes and must be at least %dMiB", c.MemoryBytes, minMemoryBytes>>20)
	case c.RemovalGrace < 0:
		return fmt.Errorf("--removal-grace is %s and must not be negative", c.RemovalGrace)
	}
	if err := errors.Join(metadata.ValidateNodeName(c.Name), metadata.ValidateZone(c.Zone), c.Tokens.Validate()); err != nil {
		return err
	}
	for _, address := range c.JoinAddresses {
		if _, _, err := splitAddress(address); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	for _, listener := range c.listEndpoints() {
		if err := listener.validate(c.IsInsecure || c.SecretFile != ""); err != nil {
			return err
		}
	}
	return nil
}

func (e endpoint) validate(allowsAnyHost bool) error {
	host, _, err := splitAddress(e.listenAddress)
	if err != nil {
		return fmt.Errorf("--%s-listen: %w", e.name, err)
	}
	if !allowsAnyHost && !isLoopback(host) {
		return fmt.Errorf("--%s-listen %q is not a loopback address, and the listener has no authentication; "+
			"add --secret-file, or --insecure if everyone who can reach it is trusted", e.name, e.listenAddress)
	}
	if *e.advertisedAddress == "" {
		return nil
	}
	host, _, err = splitAddress(*e.advertisedAddress)
	if err != nil {
		return fmt.Errorf("--%s-advertise: %w", e.name, err)
	}
	if isWildcard(host) {
		return fmt.Errorf("--%s-advertise %q is a wildcard address, which others cannot dial", e.name, *e.advertisedAddress)
	}
	return nil
}

// deriveAdvertisedAddresses fills the empty advertised addresses of a valid Config.
// A wildcard listener advertises the machine's host name.
func (c *Config) deriveAdvertisedAddresses() error {
	for _, listener := range c.listEndpoints() {
		if *listener.advertisedAddress != "" {
			continue
		}
		host, port, err := splitAddress(listener.listenAddress)
		if err == nil && isWildcard(host) {
			host, err = os.Hostname()
		}
		if err != nil {
			return fmt.Errorf("derive --%s-advertise from %q: %w", listener.name, listener.listenAddress, err)
		}
		*listener.advertisedAddress = net.JoinHostPort(host, port)
	}
	return nil
}

func splitAddress(address string) (host, port string, err error) {
	host, port, err = net.SplitHostPort(address)
	if number, parseErr := strconv.ParseUint(port, 10, 16); err != nil || parseErr != nil || number == 0 {
		return "", "", fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return host, port, nil
}

func isWildcard(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || (err == nil && address.IsUnspecified())
}

// isLoopback reports whether host resolves, and only to loopback addresses.
func isLoopback(host string) bool {
	addresses, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	return err == nil && !slices.ContainsFunc(addresses, func(address netip.Addr) bool { return !address.IsLoopback() })
}
