package auth

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	reloadInterval = time.Second
	// minWarningInterval limits how often an invalid file causes a log line.
	minWarningInterval = 10 * time.Second
)

// KeyringConfig names the files of a Keyring. Errors name them by their `serve` flags.
type KeyringConfig struct {
	SecretFile string
	// CertificateFile and KeyFile, if set, hold the certificate that Kafka and admin
	// clients see, unless they hold the secret.
	CertificateFile, KeyFile string
	// ClientCAFile, if set, holds the authorities whose client certificates identify users.
	ClientCAFile string
	Tokens       TokenConfig
	// GetTime returns the best estimate of the cluster time, and whether a majority of clocks confirms it. nil selects the local clock.
	GetTime func() (now time.Time, isAgreed bool)
	// IsTimePending, if set, reports whether the result of GetTime is likely to be confirmed or corrected soon.
	IsTimePending func() bool
	// Hosts are the DNS names and IP addresses of the node.
	Hosts  []string
	Logger *slog.Logger
}

// Keyring holds the keys and certificates of a node. It is safe for concurrent use.
type Keyring struct {
	config KeyringConfig
	keys   *fileValue[nodeKeys]
	// providedCertificate is nil without a CertificateFile.
	providedCertificate *fileValue[tls.Certificate]
	// clientAuthorities is nil without a ClientCAFile, and keySource without Tokens.
	clientAuthorities *fileValue[clientAuthorities]
	keySource         keySource
	// reloadWarnings has a limiter for each path, so that one invalid file does not suppress the warnings of another.
	reloadWarnings map[string]*rate.Sometimes
}

// nodeKeys is what a node derives from one version of its secret file.
type nodeKeys struct {
	authorities authorities
	certificate *tls.Certificate
	peerConfig  *tls.Config
	ctx         context.Context // ends when the next version is loaded
	cancel      context.CancelFunc
}

// OpenKeyring reads the files and issues the node's certificate.
func OpenKeyring(config KeyringConfig) (*Keyring, error) {
	if config.GetTime == nil {
		config.GetTime = func() (time.Time, bool) { return time.Now(), true }
	}
	k := &Keyring{config: config, reloadWarnings: map[string]*rate.Sometimes{}}
	for _, path := range []string{config.SecretFile, config.CertificateFile, config.ClientCAFile, config.Tokens.KeySet} {
		k.reloadWarnings[path] = &rate.Sometimes{Interval: minWarningInterval}
	}
	var err error
	if k.keys, err = loadFileValue(k.deriveKeys, config.SecretFile); err != nil {
		return nil, fmt.Errorf("--secret-file %q: %w", config.SecretFile, err)
	}
	if config.CertificateFile != "" {
		if k.providedCertificate, err = loadFileValue(parseKeyPair, config.CertificateFile, config.KeyFile); err != nil {
			return nil, fmt.Errorf("--tls-cert-file %q and --tls-key-file %q: %w", config.CertificateFile, config.KeyFile, err)
		}
	}
	if config.ClientCAFile != "" {
		if k.clientAuthorities, err = loadFileValue(k.parseClientAuthorities, config.ClientCAFile); err != nil {
			return nil, fmt.Errorf("--client-ca-file %q: %w", config.ClientCAFile, err)
		}
	}
	if location := config.Tokens.KeySet; isURL(location) {
		k.keySource = newKeySetEndpoint(location, config.Logger)
	} else if location != "" {
		file, err := loadFileValue(parseKeySet, location)
		if err != nil {
			return nil, fmt.Errorf("--oauth-key-set %q: %w", location, err)
		}
		k.keySource = keySetFile{file}
	}
	return k, nil
}

// GetTime returns the time by which tokens and client certificates expire.
func (k *Keyring) GetTime() time.Time {
	now, _ := k.config.GetTime()
	return now
}

func parseKeyPair(contents [][]byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	return &certificate, err
}

func (k *Keyring) deriveKeys(contents [][]byte) (*nodeKeys, error) {
	all, err := parseAuthorities(contents[0])
	if err != nil {
		return nil, err
	}
	certificate, err := all[0].issueCertificate(k.config.Hosts)
	if err != nil {
		return nil, err
	}
	config, pool := newTLSConfig(tls.VersionTLS13), all.newPool()
	config.Certificates = []tls.Certificate{*certificate}
	config.ServerName, config.RootCAs = clusterServerName, pool
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, pool
	config.NextProtos = []string{UncheckedFramesProtocol, proofProtocol}
	keys := &nodeKeys{authorities: all, certificate: certificate, peerConfig: config}
	keys.ctx, keys.cancel = context.WithCancel(context.Background())
	return keys, nil
}

// newTLSConfig disables resumption, so every connection proves a current secret, and
// small first records, which help only a reader that can use part of a message.
func newTLSConfig(minVersion uint16) *tls.Config {
	return &tls.Config{MinVersion: minVersion, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}

// WatchFiles calls ReloadFiles every second, and follows the key set at a URL, until ctx ends.
func (k *Keyring) WatchFiles(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	if endpoint, isEndpoint := k.keySource.(*keySetEndpoint); isEndpoint {
		watchers.Go(func() { endpoint.watchKeys(ctx) })
	}
	for wakeup.WaitForTick(ctx, reloadInterval) {
		k.ReloadFiles()
	}
}

// ReloadFiles applies changes to the files. An invalid file is logged and has no effect.
func (k *Keyring) ReloadFiles() {
	previous := k.keys.current.Load()
	if k.reloadFile(k.config.SecretFile, k.keys.reload); k.keys.current.Load() != previous {
		previous.cancel()
	}
	if k.providedCertificate != nil {
		k.reloadFile(k.config.CertificateFile, k.providedCertificate.reload)
	}
	if k.clientAuthorities != nil {
		k.reloadFile(k.config.ClientCAFile, k.clientAuthorities.reload)
	}
	if file, isFile := k.keySource.(keySetFile); isFile {
		k.reloadFile(k.config.Tokens.KeySet, file.reload)
	}
}

func (k *Keyring) reloadFile(path string, reload func() (bool, error)) {
	if isChanged, err := reload(); err != nil {
		k.reloadWarnings[path].Do(func() {
			k.config.Logger.Warn("keeping the last valid content of a key file", "path", path, "error", err)
		})
	} else if isChanged {
		k.config.Logger.Info("reloaded a key file", "path", path, "secret_ids", k.ListSecretIDs())
	}
}

// ListSecretIDs returns the public IDs of the accepted secrets, the current one first.
func (k *Keyring) ListSecretIDs() []string {
	var ids []string
	for _, a := range k.keys.current.Load().authorities {
		ids = append(ids, a.id)
	}
	return ids
}

// GetPeerTLSConfig implements network.Security.
func (k *Keyring) GetPeerTLSConfig() *tls.Config { return k.keys.current.Load().peerConfig }

// GetSecretsContext implements network.Security.
func (k *Keyring) GetSecretsContext() context.Context { return k.keys.current.Load().ctx }

// ReportPeerRefusal implements network.Security.
func (k *Keyring) ReportPeerRefusal(err error) {
	k.config.Logger.Warn("refused a peer connection", "error", err)
}

// NewServerTLSConfig returns the configuration of a listener that requests no client certificate.
func (k *Keyring) NewServerTLSConfig() *tls.Config {
	config := newTLSConfig(tls.VersionTLS12)
	config.GetCertificate = k.selectCertificate
	return config
}

// selectCertificate issues a certificate for any host under which a client has reached
// the node, such as a bootstrap DNS name. The key never leaves the process, so the
// certificate proves what any other of this CA does: that the server holds the secret.
func (k *Keyring) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	host, keys := hello.ServerName, k.keys.current.Load()
	if k.providedCertificate != nil && host != clusterServerName {
		return k.providedCertificate.current.Load(), nil
	}
	if local, isTCP := hello.Conn.LocalAddr().(*net.TCPAddr); isTCP && host == "" {
		host = local.IP.String() // clients send no server name for an IP address
	}
	if keys.certificate.Leaf.VerifyHostname(host) == nil {
		return keys.certificate, nil
	}
	return keys.authorities[0].issueCertificate(append(slices.Clone(k.config.Hosts), host))
}
