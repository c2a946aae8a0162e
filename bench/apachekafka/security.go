package apachekafka

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// listSecurityProperties reproduces churnlog's security: TLS with SASL PLAIN for clients, and
// mutual TLS between nodes, with the same certificate authority, login and cipher suite.
func (s *Server) listSecurityProperties() ([]string, error) {
	if s.SecretFile == "" {
		return []string{"listener.security.protocol.map=CLIENT:PLAINTEXT,REPLICATION:PLAINTEXT,CONTROLLER:PLAINTEXT"}, nil
	}
	certificate, key, err := s.issueCertificate()
	if err != nil {
		return nil, err
	}
	secrets, err := auth.ReadSecrets(s.SecretFile)
	if err != nil {
		return nil, err
	}
	authority, err := secrets.ExportCA()
	if err != nil {
		return nil, err
	}
	credentials, err := auth.LoadSecretCredentials(s.SecretFile)
	if err != nil {
		return nil, err
	}
	userName, password := credentials.GetLogin()
	return []string{
		"listener.security.protocol.map=CLIENT:SASL_SSL,REPLICATION:SSL,CONTROLLER:SSL",
		"listener.name.replication.ssl.client.auth=required",
		"listener.name.controller.ssl.client.auth=required",
		"ssl.cipher.suites=TLS_AES_128_GCM_SHA256",
		"ssl.keystore.type=PEM",
		"ssl.keystore.certificate.chain=" + escapeNewlines(certificate),
		"ssl.keystore.key=" + escapeNewlines(key),
		"ssl.truststore.type=PEM",
		"ssl.truststore.certificates=" + escapeNewlines(authority),
		"sasl.enabled.mechanisms=PLAIN",
		fmt.Sprintf("listener.name.client.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_%s=%q;", userName, password),
	}, nil
}

// issueCertificate returns PEM blocks.
func (s *Server) issueCertificate() (certificate, key []byte, err error) {
	host, _, err := net.SplitHostPort(s.Replication.AdvertisedAddress)
	if err != nil {
		return nil, nil, err
	}
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: s.SecretFile, Hosts: []string{host}, Logger: slog.Default()})
	if err != nil {
		return nil, nil, err
	}
	issued := keyring.GetPeerTLSConfig().Certificates[0]
	key, err = x509.MarshalPKCS8PrivateKey(issued.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issued.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func escapeNewlines(value []byte) string { return strings.ReplaceAll(string(value), "\n", `\n`) }
