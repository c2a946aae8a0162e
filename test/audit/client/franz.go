package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

const (
	pollTimeout    = 200 * time.Millisecond
	sessionTimeout = 10 * time.Second
	headerKey      = "id"
)

var codecs = map[string]kgo.CompressionCodec{
	"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

// Franz is franz-go. With IsOld it uses the protocol versions of Kafka 2.8, whose requests nodes forward.
type Franz struct{ IsOld bool }

type franzSession struct {
	client *kgo.Client
	// pipeline is set if the session has both a Group and a TransactionalID.
	pipeline *kgo.GroupTransactSession
}

// GetName implements Library.
func (f Franz) GetName() string {
	if f.IsOld {
		return "franz-go-2.8"
	}
	return "franz-go"
}

// Open implements Library.
func (f Franz) Open(ctx context.Context, options Options) (Session, error) {
	settings, err := options.listOptions()
	if err != nil {
		return nil, err
	}
	settings = append(settings, kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.StopProducerOnDataLossDetected(),
		kgo.ProducerBatchCompression(codecs[options.Compression]), kgo.MetadataMinAge(time.Second))
	if f.IsOld {
		settings = append(settings, kgo.MaxVersions(kversion.V2_8_0()))
	}
	if options.TransactionalID != "" {
		settings = append(settings, kgo.TransactionalID(options.TransactionalID), kgo.TransactionTimeout(options.TransactionTimeout))
	}
	if options.Topic != "" {
		settings = append(settings, kgo.ConsumeTopics(options.Topic), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.Rack(options.Zone))
	}
	if options.IsReadCommitted {
		settings = append(settings, kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	}
	if options.Group != "" {
		settings = append(settings, kgo.ConsumerGroup(options.Group), kgo.DisableAutoCommit(), kgo.SessionTimeout(sessionTimeout))
	}
	if options.UsesConsumerProtocol {
		settings = append(settings, kgo.ServerSideBalancer())
	}
	session := &franzSession{}
	if options.Group != "" && options.TransactionalID != "" {
		if session.pipeline, err = kgo.NewGroupTransactSession(settings...); err != nil {
			return nil, err
		}
		session.client = session.pipeline.Client()
	} else if session.client, err = kgo.NewClient(settings...); err != nil {
		return nil, err
	}
	if options.TransactionalID != "" {
		if _, _, err := session.client.ProducerID(ctx); err != nil {
			session.Close()
			return nil, err
		}
	}
	return session, nil
}

func (s *franzSession) Send(ctx context.Context, records []Record) []Result {
	results := make([]Result, len(records))
	var pending sync.WaitGroup
	pending.Add(len(records))
	for index, record := range records {
		converted := &kgo.Record{
			Topic: record.Topic, Partition: record.Partition, Timestamp: time.UnixMilli(record.Timestamp), Key: []byte(record.Key),
			Headers: []kgo.RecordHeader{{Key: headerKey, Value: []byte(record.Header)}},
		}
		if record.Value != "" {
			converted.Value = []byte(record.Value)
		}
		s.client.Produce(ctx, converted, func(sent *kgo.Record, err error) {
			results[index] = Result{sent.Offset, err}
			pending.Done()
		})
	}
	defer context.AfterFunc(ctx, s.Close)() // an idempotent batch in flight ignores ctx
	pending.Wait()
	return results
}

func (s *franzSession) Poll(ctx context.Context) (records []Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	fetches := s.client.PollFetches(ctx)
	fetches.EachError(func(_ string, _ int32, fetchErr error) {
		if !errors.Is(fetchErr, ctx.Err()) {
			err = fetchErr
		}
	})
	return ConvertRecords(fetches.Records()), err
}

// ConvertRecords returns the Record of each of fetched.
func ConvertRecords(fetched []*kgo.Record) []Record {
	records := make([]Record, len(fetched))
	for index, record := range fetched {
		records[index] = Record{
			Topic: record.Topic, Partition: record.Partition, Offset: record.Offset, Timestamp: record.Timestamp.UnixMilli(),
			Key: string(record.Key), Value: string(record.Value),
		}
		if len(record.Headers) == 1 {
			records[index].Header = string(record.Headers[0].Value)
		}
	}
	return records
}

func (s *franzSession) CommitOffsets(ctx context.Context) error {
	return s.client.CommitUncommittedOffsets(ctx)
}

func (s *franzSession) BeginTransaction(context.Context) error {
	if s.pipeline != nil {
		return s.pipeline.Begin()
	}
	return s.client.BeginTransaction()
}

func (s *franzSession) CommitTransaction(ctx context.Context) error {
	if s.pipeline == nil {
		return s.client.EndTransaction(ctx, kgo.TryCommit)
	}
	isCommitted, err := s.pipeline.End(ctx, kgo.TryCommit)
	if err == nil && !isCommitted {
		return errors.New("a rebalance aborted the transaction")
	}
	return err
}

func (s *franzSession) AbortTransaction(ctx context.Context) error {
	return s.client.EndTransaction(ctx, kgo.TryAbort)
}

func (s *franzSession) Close() { s.client.Close() }
