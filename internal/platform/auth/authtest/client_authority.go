package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Certificate is a client certificate, or an authority that issues them.
type Certificate struct {
	// Chain starts with the certificate, and ends with its root.
	Chain []*x509.Certificate
	// File holds Chain in PEM format, and KeyFile the key of its first element.
	File, KeyFile string

	t   testing.TB
	key *ecdsa.PrivateKey
}

// NewClientAuthority returns a root authority.
func NewClientAuthority(t testing.TB, name string) *Certificate {
	return (&Certificate{t: t}).IssueAuthority(name)
}

// IssueAuthority returns an intermediate authority.
func (c *Certificate) IssueAuthority(name string) *Certificate {
	return c.IssueCertificate(name, func(template *x509.Certificate) {
		template.IsCA, template.KeyUsage, template.ExtKeyUsage = true, x509.KeyUsageCertSign, nil
	})
}

// IssueCertificate returns a client certificate that is valid for a day, unless one of adjustments changes that.
func (c *Certificate) IssueCertificate(commonName string, adjustments ...func(template *x509.Certificate)) *Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(c.t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	for _, adjust := range adjustments {
		adjust(template)
	}
	parent, parentKey := template, key
	if c.key != nil {
		parent, parentKey = c.Chain[0], c.key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	require.NoError(c.t, err)
	parsed, err := x509.ParseCertificate(encoded)
	require.NoError(c.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(c.t, err)
	issued := &Certificate{Chain: slices.Concat([]*x509.Certificate{parsed}, c.Chain), t: c.t, key: key}
	var content []byte
	for _, element := range issued.Chain {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: element.Raw})...)
	}
	issued.File, issued.KeyFile = WriteFile(c.t, content), WriteFile(c.t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	return issued
}
