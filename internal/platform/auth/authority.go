package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/netip"
	"regexp"
	"time"
)

// clusterServerName is in the certificate of every node. Holders of the secret verify it
// in place of a host name, so they reach a node at any address.
const clusterServerName = "node.churnlog.invalid"

// Certificates do not expire, so no clock can stop a cluster. The key of a node's
// certificate exists only in a process that also holds the secret.
var (
	notBefore = time.Date(1970, time.January, 1, 0, 0, 0, 0, time.UTC)
	notAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

var dnsNamePattern = regexp.MustCompile(`^[\w-]{1,63}(\.[\w-]{1,63})*$`)

// authority is what one secret derives. Every constant that enters it is part of the
// protocol: a change makes the holders of one secret refuse each other.
type authority struct {
	// id names the secret in public.
	id          string
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
	// password is that of secretUserName.
	password string
	proofKey []byte
}

// authorities has one element per secret of a file, the current one first.
type authorities []*authority

func (s *Secrets) deriveAuthorities() (authorities, error) {
	var all authorities
	for _, block := range s.listBlocks() {
		if *block.secret == nil {
			continue
		}
		derived, err := deriveAuthority(*block.secret)
		if err != nil {
			return nil, fmt.Errorf("derive the certificate authority: %w", err)
		}
		all = append(all, derived)
	}
	return all, nil
}

func parseAuthorities(content []byte) (authorities, error) {
	secrets, err := parseSecrets(content)
	if err != nil {
		return nil, err
	}
	return secrets.deriveAuthorities()
}

func deriveAuthority(secret []byte) (*authority, error) {
	id, idErr := hkdf.Key(sha256.New, secret, nil, "churnlog 1 secret ID", 8)
	password, passwordErr := hkdf.Key(sha256.New, secret, nil, "churnlog 1 admin password", 32)
	proofKey, proofErr := hkdf.Key(sha256.New, secret, nil, "churnlog 1 proof key", 32)
	scalar, scalarErr := hkdf.Key(sha256.New, secret, nil, "churnlog 1 CA key", 32)
	// One secret in 2^32 is refused, because its scalar exceeds the order of the curve.
	key, keyErr := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err := errors.Join(idErr, passwordErr, proofErr, scalarErr, keyErr); err != nil {
		return nil, err
	}
	derived := &authority{id: hex.EncodeToString(id), key: key, password: hex.EncodeToString(password), proofKey: proofKey}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "churnlog CA " + derived.id},
		NotBefore:    notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	var err error
	derived.certificate, err = derived.signCertificate(template, template, key.Public())
	return derived, err
}

// deterministicSigner signs as RFC 6979 specifies, so equal certificates have equal bytes.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

func (a *authority) signCertificate(template, parent *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, deterministicSigner{a.key})
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

// issueCertificate returns a node's certificate with a new key. It omits the hosts that
// are neither an IP address nor a DNS name.
func (a *authority) issueCertificate(hosts []string) (*tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "churnlog node"},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
		DNSNames:              []string{clusterServerName, "localhost"}, // Java sends no server name that lacks a dot
	}
	for _, host := range hosts {
		if address, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else if dnsNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	leaf, err := a.signCertificate(template, a.certificate, key.Public())
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %q: %w", hosts, err)
	}
	return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}, nil
}

func (all authorities) newPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, a := range all {
		pool.AddCert(a.certificate)
	}
	return pool
}

// ExportCA returns the CA certificate of each secret, in PEM format. Equal secrets give
// equal bytes.
func (s *Secrets) ExportCA() ([]byte, error) {
	all, err := s.deriveAuthorities()
	var bundle []byte
	for _, a := range all {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw})...)
	}
	return bundle, err
}
