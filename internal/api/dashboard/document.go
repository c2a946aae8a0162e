package dashboard

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

const (
	minRefreshInterval = 2 * time.Second
	// refreshIntervalPerNode limits a document that asks every node to 100 calls per second.
	refreshIntervalPerNode = 10 * time.Millisecond
	collectTimeout         = 10 * time.Second
)

// Document shares one collection of its content, or the error, between all requests of a
// refresh interval. It is safe for concurrent use.
type Document[Content any] struct {
	Collect func(context.Context) (Content, error)
	// CountNodes returns the size of the cluster, which determines the refresh interval.
	CountNodes func() int
	// Now returns the cluster time, to which the times in the content refer.
	Now func() time.Time

	mutex sync.Mutex
	// getBody is nil from the end of one refresh interval until the next request.
	getBody func() (body, error)
}

type envelope[Content any] struct {
	UnixMillis    int64   `json:"time_ms"`
	RefreshMillis int64   `json:"refresh_ms"`
	Content       Content `json:"content"`
}

type body struct{ plain, compressed []byte }

// WriteResponse answers request, or returns an error and writes nothing.
func (d *Document[Content]) WriteResponse(writer http.ResponseWriter, request *http.Request) error {
	d.mutex.Lock()
	if d.getBody == nil {
		d.getBody = sync.OnceValues(d.collectBody)
	}
	getBody := d.getBody
	d.mutex.Unlock()

	collected, err := getBody()
	if err != nil {
		return err
	}
	header, encoded := writer.Header(), collected.plain
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store")
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		encoded = collected.compressed
	}
	_, _ = writer.Write(encoded) // fails only if the client has disconnected
	return nil
}

// collectBody ignores the context of the request, whose end must not fail those that share it.
func (d *Document[Content]) collectBody() (body, error) {
	refreshInterval := max(minRefreshInterval, time.Duration(d.CountNodes())*refreshIntervalPerNode)
	defer time.AfterFunc(refreshInterval, d.discardBody)
	ctx, cancel := context.WithTimeoutCause(context.Background(), collectTimeout,
		fmt.Errorf("no result within %s: %w", collectTimeout, errcode.ErrUnavailable))
	defer cancel()
	content, err := d.Collect(ctx)
	if err != nil {
		return body{}, err
	}
	return encodeBody(envelope[Content]{UnixMillis: d.Now().UnixMilli(), RefreshMillis: refreshInterval.Milliseconds(), Content: content})
}

func (d *Document[Content]) discardBody() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.getBody = nil
}

func encodeBody(value any) (body, error) {
	plain, err := json.Marshal(value)
	if err != nil {
		return body{}, err
	}
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // the level is valid
	_, err = compressor.Write(plain)
	err = errors.Join(err, compressor.Close())
	return body{plain: plain, compressed: compressed.Bytes()}, err
}
