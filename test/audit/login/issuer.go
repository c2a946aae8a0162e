// Package login issues the tokens and client certificates of the audit's users.
package login

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"
)

// Name is the claim iss of all tokens, and the common name of all authorities. Audience is what nodes expect as aud.
const (
	Name     = "audit-issuer"
	Audience = "audit-cluster"
)

var encode = base64.RawURLEncoding.EncodeToString

// Issuer serves its key set at URL. It is safe for concurrent use. The caller must call Close.
type Issuer struct {
	*httptest.Server
	authority    *x509.Certificate
	authorityKey ed25519.PrivateKey

	mutex sync.Mutex
	keys  []ed25519.PrivateKey // the last one signs
}

func generateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // never fails with the default source
	return key
}

// Start returns an Issuer with new keys.
func Start() (*Issuer, error) {
	i := &Issuer{authorityKey: generateKey()}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: Name}, NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().AddDate(1, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, i.authorityKey.Public(), i.authorityKey)
	if err != nil {
		return nil, err
	}
	if i.authority, err = x509.ParseCertificate(encoded); err != nil {
		return nil, err
	}
	i.AddKey()
	i.Server = httptest.NewServer(http.HandlerFunc(i.serveKeySet))
	return i, nil
}

// AddKey publishes a key, which signs all later tokens.
func (i *Issuer) AddKey() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.keys = append(i.keys, generateKey())
}

func (i *Issuer) serveKeySet(writer http.ResponseWriter, _ *http.Request) {
	i.mutex.Lock()
	var keys []map[string]string
	for index, key := range i.keys {
		keys = append(keys, map[string]string{"kty": "OKP", "crv": "Ed25519", "kid": fmt.Sprint(index), "x": encode(key.Public().(ed25519.PublicKey))})
	}
	i.mutex.Unlock()
	_ = json.NewEncoder(writer).Encode(map[string]any{"keys": keys}) // fails only if the node has disconnected
}

// IssueToken returns a JSON Web Token, which expires at the whole second of expiry.
func (i *Issuer) IssueToken(user, audience string, expiry time.Time) string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	index := len(i.keys) - 1
	content := encode(fmt.Appendf(nil, `{"alg":"EdDSA","kid":"%d"}`, index)) + "." +
		encode(fmt.Appendf(nil, `{"iss":%q,"aud":%q,"sub":%q,"nbf":%d,"exp":%d}`, Name, audience, user, i.authority.NotBefore.Unix(), expiry.Unix()))
	return content + "." + encode(ed25519.Sign(i.keys[index], []byte(content)))
}

// EncodeAuthority returns the content of --client-ca-file.
func (i *Issuer) EncodeAuthority() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.authority.Raw})
}

// IssueCertificate returns a client certificate, which expires at the whole second of expiry.
func (i *Issuer) IssueCertificate(user string, expiry time.Time) (*tls.Certificate, error) {
	key := generateKey()
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: user}, NotBefore: i.authority.NotBefore, NotAfter: expiry,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, i.authority, key.Public(), i.authorityKey)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}
