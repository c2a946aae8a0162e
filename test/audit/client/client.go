// Package client gives franz-go, the Java client and librdkafka one interface.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// Record has no space or comma in any field. An empty Value is null.
type Record struct {
	Topic             string
	Partition         int32
	Offset, Timestamp int64
	Key, Value        string
	// Header is the value of the record's only header.
	Header string
}

// Result is the outcome of one sent record.
type Result struct {
	Offset int64
	Err    error
}

// Endpoint is a cluster and, if it is secured, a login.
type Endpoint struct {
	Brokers                []string
	CAFile, User, Password string
	// Token or Certificate replaces User and Password. Only franz-go and Connection support them.
	Token       string
	Certificate *tls.Certificate
	// UsesSCRAM replaces PLAIN with SCRAM-SHA-512 in franz-go.
	UsesSCRAM bool
}

// Options describe a Session. It produces if it has no Topic, or if it has a TransactionalID.
type Options struct {
	Endpoint
	Compression        string
	TransactionalID    string
	TransactionTimeout time.Duration
	// Topic is consumed from its start or, with a Group, from the committed offsets.
	Topic           string
	PartitionCount  int
	Group           string
	IsReadCommitted bool
	// IsUnsequenced turns idempotence off, and spreads each Send over time. Only librdkafka supports it.
	IsUnsequenced bool
	// ListsTopics makes such a producer request the metadata of all topics twice per second.
	ListsTopics bool
	// Zone, if set, is the consumer's client.rack.
	Zone string
	// UsesConsumerProtocol selects KIP-848 for the Group.
	UsesConsumerProtocol bool
}

// Session is one producer, one consumer, or both. Its calls must not overlap.
type Session interface {
	// Send sends all records without waiting in between, and returns a Result for each.
	Send(ctx context.Context, records []Record) []Result
	// Poll waits briefly, and may return no record.
	Poll(ctx context.Context) ([]Record, error)
	CommitOffsets(ctx context.Context) error
	BeginTransaction(ctx context.Context) error
	// CommitTransaction includes the consumer's positions if the session has a Group.
	CommitTransaction(ctx context.Context) error
	AbortTransaction(ctx context.Context) error
	Close()
}

// Library opens sessions. With a TransactionalID, Open returns once it has fenced earlier producers.
type Library interface {
	GetName() string
	Open(ctx context.Context, options Options) (Session, error)
}

// NewClient returns a franz-go client of e.
func (e Endpoint) NewClient(options ...kgo.Opt) (*kgo.Client, error) {
	base, err := e.listOptions()
	if err != nil {
		return nil, err
	}
	return kgo.NewClient(append(base, options...)...)
}

func (e Endpoint) listOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(e.Brokers...)}
	if e.CAFile == "" {
		return options, nil
	}
	config, err := e.newTLSConfig()
	switch {
	case e.Token != "":
		options = append(options, kgo.SASL(oauth.Auth{Token: e.Token}.AsMechanism()))
	case e.UsesSCRAM:
		options = append(options, kgo.SASL(scram.Auth{User: e.User, Pass: e.Password}.AsSha512Mechanism()))
	case e.Certificate == nil:
		options = append(options, kgo.SASL(plain.Auth{User: e.User, Pass: e.Password}.AsMechanism()))
	}
	return append(options, kgo.DialTLSConfig(config)), err
}

func (e Endpoint) newTLSConfig() (*tls.Config, error) {
	certificates, err := os.ReadFile(e.CAFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificates)
	config := &tls.Config{RootCAs: roots}
	if e.Certificate != nil { // also if the node names another authority
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return e.Certificate, nil }
	}
	return config, err
}
