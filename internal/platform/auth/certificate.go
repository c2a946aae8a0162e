package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// ErrInvalidCertificate marks a client certificate that identifies no user.
var ErrInvalidCertificate = errcode.New("invalid_certificate", "the client certificate is refused")

// clientAuthorities is the content of KeyringConfig.ClientCAFile.
type clientAuthorities struct {
	certificates []*x509.Certificate
	pool         *x509.CertPool
}

func (k *Keyring) parseClientAuthorities(contents [][]byte) (*clientAuthorities, error) {
	parsed := &clientAuthorities{pool: x509.NewCertPool()}
	for block, rest := pem.Decode(contents[0]); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d has the type %.40q and is no certificate: %w", len(parsed.certificates)+1, block.Type, err)
		}
		if slices.ContainsFunc(k.keys.current.Load().authorities, func(a *authority) bool { return a.key.PublicKey.Equal(certificate.PublicKey) }) {
			return nil, errors.New("the file holds the CA of the cluster's secret; client certificates need an authority of their own")
		}
		parsed.certificates = append(parsed.certificates, certificate)
		parsed.pool.AddCert(certificate)
	}
	if len(parsed.certificates) == 0 {
		return nil, errors.New("the file holds no PEM certificate")
	}
	return parsed, nil
}

func (k *Keyring) isClientAuthority(root *x509.Certificate) bool {
	return slices.ContainsFunc(k.clientAuthorities.current.Load().certificates, root.Equal)
}

// NewAdminTLSConfig returns the configuration of the admin listener, whose handlers call CheckCertificate.
// It names the client authorities, so that a browser does not offer the certificates of others.
func (a *Authenticator) NewAdminTLSConfig() *tls.Config {
	return a.requestClientCertificates(func(config *tls.Config, _ *tls.ClientHelloInfo) {
		config.ClientCAs = a.clientAuthorities.current.Load().pool
	})
}

// NewKafkaTLSConfig returns the configuration of the Kafka listener. Kafka's protocol has no error for a certificate,
// so the handshake refuses it with an alert. It names no authority, or Java and Go would silently omit that of another.
func (a *Authenticator) NewKafkaTLSConfig() *tls.Config {
	return a.requestClientCertificates(func(config *tls.Config, hello *tls.ClientHelloInfo) {
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			if _, err := a.CheckCertificate(hello.Context(), state.PeerCertificates); !errcode.IsRetryable(err) {
				return err
			}
			return nil // clients do not retry after an alert; the caller checks again, and resets the connection
		}
	})
}

func (a *Authenticator) requestClientCertificates(adjust func(*tls.Config, *tls.ClientHelloInfo)) *tls.Config {
	listenerConfig := a.NewServerTLSConfig()
	if a.clientAuthorities != nil {
		listenerConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config := a.NewServerTLSConfig()
			config.ClientAuth = tls.RequestClientCert
			adjust(config, hello)
			return config, nil
		}
	}
	return listenerConfig
}

// CheckCertificate authenticates the user that the common name of a client certificate names. chain is
// the nonempty PeerCertificates of a connection with NewKafkaTLSConfig or NewAdminTLSConfig.
func (a *Authenticator) CheckCertificate(ctx context.Context, chain []*x509.Certificate) (Principal, error) {
	if err := a.waitForTime(ctx); err != nil {
		return Principal{}, err
	}
	now, isAgreed := a.config.GetTime()
	options := x509.VerifyOptions{
		CurrentTime: now, Roots: a.clientAuthorities.current.Load().pool, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verifiedChains, err := chain[0].Verify(options)
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired && !isAgreed {
		return Principal{}, ErrUnknownTime
	}
	if err != nil {
		return Principal{}, fmt.Errorf("%w: subject %.200q, issuer %.200q: %w", ErrInvalidCertificate, chain[0].Subject, chain[0].Issuer, err)
	}
	verified := verifiedChains[0]
	principal, err := a.checkNamedUser(ctx, chain[0].Subject.CommonName, ErrInvalidCertificate, "its common name")
	if err != nil {
		return Principal{}, err
	}
	principal.clientAuthority = verified[len(verified)-1]
	principal.ExpiresAt = slices.MinFunc(verified, func(a, b *x509.Certificate) int { return time.Time.Compare(a.NotAfter, b.NotAfter) }).NotAfter
	return principal, nil
}
