package auth_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// runHandshake returns the errors of both ends of a connection that dial opens.
func runHandshake(t *testing.T, serverConfig *tls.Config, dial func(address string) (net.Conn, error)) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	var serving errgroup.Group
	serving.Go(func() error {
		server, err := listener.Accept()
		if err != nil {
			return err
		}
		defer server.Close()
		return server.(*tls.Conn).Handshake()
	})
	client, err := dial(listener.Addr().String())
	if err == nil {
		defer client.Close()
	}
	return errors.Join(err, serving.Wait())
}

func connectWithConfig(t *testing.T, serverConfig, clientConfig *tls.Config) error {
	return runHandshake(t, serverConfig, func(address string) (net.Conn, error) { return tls.Dial("tcp", address, clientConfig) })
}

func connectWithCredentials(t *testing.T, server *auth.Keyring, credentials *auth.Credentials) error {
	return runHandshake(t, server.NewServerTLSConfig(), func(address string) (net.Conn, error) { return credentials.DialTLS(t.Context(), "tcp", address) })
}

func TestOnlyAdjacentRotationStepsMustAcceptEachOther(t *testing.T) {
	secrets := auth.GenerateSecrets()
	files := []string{authtest.WriteFile(t, secrets.Encode())}
	for _, applyStep := range []func() error{secrets.PrepareRotation, secrets.ActivateRotation, secrets.FinishRotation} {
		require.NoError(t, applyStep())
		files = append(files, authtest.WriteFile(t, secrets.Encode()))
	}
	for serverStep, serverFile := range files {
		server := auth.NewAuthenticator(authtest.OpenKeyring(t, serverFile), nil)
		for clientStep, clientFile := range files {
			isExpected := max(serverStep-clientStep, clientStep-serverStep) <= 1
			err := connectWithConfig(t, server.GetPeerTLSConfig(), authtest.OpenKeyring(t, clientFile).GetPeerTLSConfig())
			require.Equal(t, isExpected, err == nil, "peer at step %d, node at step %d: %v", clientStep, serverStep, err)

			credentials, err := auth.LoadSecretCredentials(clientFile)
			require.NoError(t, err)
			userName, password := credentials.GetLogin()
			_, err = server.CheckPassword(t.Context(), userName, password)
			err = errors.Join(err, connectWithCredentials(t, server.Keyring, credentials))
			require.Equal(t, isExpected, err == nil, "command at step %d, node at step %d: %v", clientStep, serverStep, err)
		}
	}
}

func TestPeerListenerRequiresTLS13AndCertificateFromSecret(t *testing.T) {
	own := authtest.OpenKeyring(t, authtest.GenerateSecretFile(t)).GetPeerTLSConfig()
	foreign := authtest.OpenKeyring(t, authtest.GenerateSecretFile(t)).GetPeerTLSConfig()
	for expectedMessage, modify := range map[string]func(*tls.Config){
		"didn't provide a certificate": func(c *tls.Config) { c.Certificates = nil },
		"unknown authority": func(c *tls.Config) {
			c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign.Certificates[0], nil }
		},
		"unsupported versions": func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		client := own.Clone()
		modify(client)
		require.ErrorContains(t, connectWithConfig(t, own, client), expectedMessage)
	}
}

func TestCertificateCoversTheHostThatClientDialed(t *testing.T) {
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: authtest.WriteFile(t, []byte(textSecret)), Hosts: []string{"host_1", "192.0.2.1"}})
	require.NoError(t, err)
	pool := x509.NewCertPool()
	require.True(t, pool.AppendCertsFromPEM([]byte(exportCA(t, textSecret))))
	for host, isExpected := range map[string]bool{"host_1": true, "192.0.2.1": true, "127.0.0.1": true, "bootstrap.example": true, "192.0.2.2": false} {
		err := connectWithConfig(t, keyring.NewServerTLSConfig(), &tls.Config{RootCAs: pool, ServerName: host})
		require.Equal(t, isExpected, err == nil, "%s: %v", host, err)
	}
}

func TestCertificateIsLimitedToConfiguredNames(t *testing.T) {
	keyring := authtest.OpenKeyring(t, authtest.WriteFile(t, []byte(textSecret)))
	pool := x509.NewCertPool()
	require.True(t, pool.AppendCertsFromPEM([]byte(exportCA(t, textSecret))))
	require.NoError(t, connectWithConfig(t, keyring.NewServerTLSConfig(), &tls.Config{RootCAs: pool, ServerName: "localhost"}))
	err := connectWithConfig(t, keyring.NewServerTLSConfig(), &tls.Config{RootCAs: pool, ServerName: "unrelated.example"})
	knownbug.ExpectFailure(t, "certificate-for-any-name", "An error is expected", func(t require.TestingT) { require.Error(t, err) })
}

func generateKeyPair(t *testing.T) (certificatePEM, keyPEM []byte) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
}

func TestProvidedCertificateIsReloadedOnceItMatchesItsKey(t *testing.T) {
	oldCertificate, oldKey := generateKeyPair(t)
	newCertificate, newKey := generateKeyPair(t)
	config := auth.KeyringConfig{
		SecretFile: authtest.GenerateSecretFile(t), Logger: slog.New(slog.DiscardHandler),
		CertificateFile: authtest.WriteFile(t, oldCertificate), KeyFile: authtest.WriteFile(t, oldKey),
	}
	keyring, err := auth.OpenKeyring(config)
	require.NoError(t, err)
	caFile := authtest.WriteFile(t, oldCertificate)
	user, err := auth.LoadUserCredentials("read", authtest.Password, caFile)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(config.CertificateFile, newCertificate, 0o600))
	keyring.ReloadFiles()
	require.NoError(t, connectWithCredentials(t, keyring, user))
	require.NoError(t, os.WriteFile(config.KeyFile, newKey, 0o600))
	keyring.ReloadFiles()
	require.ErrorIs(t, connectWithCredentials(t, keyring, user), auth.ErrUntrustedServer)
	require.NoError(t, os.WriteFile(caFile, newCertificate, 0o600))
	require.NoError(t, connectWithCredentials(t, keyring, user))

	holder, err := auth.LoadSecretCredentials(config.SecretFile)
	require.NoError(t, err)
	require.NoError(t, connectWithCredentials(t, keyring, holder))
}

func TestEachInvalidFileIsLoggedOncePerInterval(t *testing.T) {
	var logs strings.Builder
	config := auth.KeyringConfig{
		SecretFile: authtest.GenerateSecretFile(t), Logger: slog.New(slog.NewTextHandler(&logs, nil)),
		ClientCAFile: authtest.NewClientAuthority(t, "clients").File,
		Tokens:       auth.TokenConfig{KeySet: authtest.WriteFile(t, []byte(`{"keys":[]}`))},
	}
	keyring, err := auth.OpenKeyring(config)
	require.NoError(t, err)
	for _, path := range []string{config.ClientCAFile, config.Tokens.KeySet} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		keyring.ReloadFiles()
		keyring.ReloadFiles()
		require.Equal(t, 1, strings.Count(logs.String(), "path="+path+" "), logs.String())
	}
}
