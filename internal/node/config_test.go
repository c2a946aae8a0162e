package node

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

func newValidConfig() Config {
	return Config{
		Config: core.Config{
			Name:              "host-1",
			DataDirectory:     "data",
			RuntimeDirectory:  "run",
			PeerListenAddress: "[::1]:9093",
			DeadNodeTimeout:   time.Minute,
		},
		KafkaListenAddress: "127.0.0.2:9092",
		AdminListenAddress: "localhost:9094",
	}
}

func TestValidateNamesTheInvalidSetting(t *testing.T) {
	for expectedMessage, modify := range map[string]func(*Config){
		"--data-dir is required":             func(c *Config) { c.DataDirectory = "" },
		"--runtime-dir must not be empty":    func(c *Config) { c.RuntimeDirectory = "" },
		"--dead-node-timeout is 0s":          func(c *Config) { c.DeadNodeTimeout = 0 },
		"--shutdown-timeout is -1s":          func(c *Config) { c.ShutdownTimeout = -time.Second },
		"--removal-grace is -1s":             func(c *Config) { c.RemovalGrace = -time.Second },
		"exclude each other":                 func(c *Config) { c.SecretFile, c.IsInsecure = "secret", true },
		"--oauth-user-claim needs":           func(c *Config) { c.Tokens.UserClaim = "email" },
		"need each other":                    func(c *Config) { c.SecretFile, c.KeyFile = "secret", "key" },
		"--tls-cert-file needs --secret":     func(c *Config) { c.CertificateFile, c.KeyFile = "certificate", "key" },
		`invalid node name "a/b"`:            func(c *Config) { c.Name = "a/b" },
		`invalid zone "a\nb"`:                func(c *Config) { c.Zone = "a\nb" },
		`--join: address "host-2"`:           func(c *Config) { c.JoinAddresses = []string{"host-1:9093", "host-2"} },
		`--kafka-listen: address "9092"`:     func(c *Config) { c.KafkaListenAddress = "9092" },
		`--peer-listen: address "[::1]:0"`:   func(c *Config) { c.PeerListenAddress = "[::1]:0" },
		`--peer-advertise: address ":65536"`: func(c *Config) { c.AdvertisedAddresses.Peer = ":65536" },
		`"0.0.0.0:9094" is a wildcard`:       func(c *Config) { c.AdvertisedAddresses.Admin = "0.0.0.0:9094" },
	} {
		config := newValidConfig()
		require.NoError(t, config.Validate())
		modify(&config)
		require.ErrorContains(t, config.Validate(), expectedMessage)
	}
}

func TestNonLoopbackListenerRequiresInsecure(t *testing.T) {
	for _, address := range []string{":9000", "0.0.0.0:9000", "[::]:9000", "192.0.2.1:9000"} {
		for flagName, setAddress := range map[string]func(*Config){
			"--kafka-listen": func(c *Config) { c.KafkaListenAddress = address },
			"--peer-listen":  func(c *Config) { c.PeerListenAddress = address },
			"--admin-listen": func(c *Config) { c.AdminListenAddress = address },
		} {
			config := newValidConfig()
			setAddress(&config)
			require.ErrorContains(t, config.Validate(), flagName)
			require.ErrorContains(t, config.Validate(), "--insecure")
			config.IsInsecure = true
			require.NoError(t, config.Validate())
		}
	}
}

func TestAdvertisedAddressesAreDerivedFromListenAddresses(t *testing.T) {
	hostName, err := os.Hostname()
	require.NoError(t, err)
	config := newValidConfig()
	config.KafkaListenAddress, config.AdvertisedAddresses.Admin = "0.0.0.0:9092", "proxy:80"
	require.NoError(t, config.deriveAdvertisedAddresses())
	expected := network.Addresses{Kafka: net.JoinHostPort(hostName, "9092"), Peer: "[::1]:9093", Admin: "proxy:80"}
	require.Equal(t, expected, config.AdvertisedAddresses)
}
