// Package s3store implements objectstore.Backend on any service with the API of Amazon S3.
package s3store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	// awsEndpoint stands for the endpoint of the region, which the client derives.
	awsEndpoint = "https://s3.amazonaws.com"
	// maxIdleConnectionCount exceeds the concurrent requests of a node.
	maxIdleConnectionCount = 160
)

// Backend stores objects under a prefix of one bucket.
type Backend struct {
	client         *minio.Core
	bucket, prefix string
}

// New returns the Backend of location, which has an s3:// URL. It does no I/O.
func New(location objectstore.Location, credentials *Credentials) (*Backend, error) {
	address, err := location.ParseAddress()
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(cmp.Or(location.Endpoint, awsEndpoint))
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.source, Secure: isSecure, Transport: transport, Region: location.Region,
		MaxRetries: 1, // the number of attempts
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", objectstore.ErrDenied, err)
	}
	return &Backend{client: client, bucket: address.Bucket, prefix: address.Path}, nil
}

// PutObject implements objectstore.Backend with one request, which S3 allows up to 5 GiB.
func (b *Backend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	guarded := &guardedReader{reader: body}
	defer guarded.detach()
	// The payload is not signed, because the caller reads the object back. Some services ignore that checksum.
	_, err := b.client.PutObject(ctx, b.bucket, b.prefix+key, guarded, sizeBytes, "", "", minio.PutObjectOptions{DisableContentSha256: true})
	return b.describeError("put", key, err)
}

// GetObject implements objectstore.Backend.
func (b *Backend) GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	describeError := func(err error) error { return b.describeError("get", key, err) }
	var options minio.GetObjectOptions
	if err := options.SetRange(position, position+maxBytes-1); err != nil {
		return nil, describeError(err)
	}
	body, _, header, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	if err != nil {
		return nil, describeError(err)
	}
	// HTTP lets a server ignore the range, and send the whole object.
	if actual := header.Get("Content-Range"); position > 0 && !strings.HasPrefix(actual, fmt.Sprintf("bytes %d-", position)) {
		return nil, describeError(errors.Join(fmt.Errorf("expected a range from byte %d, actual %q", position, actual), body.Close()))
	}
	return objectstore.NewBody(io.LimitReader(body, maxBytes), body, describeError), nil
}

// ListObjects implements objectstore.Backend. It follows truncated responses, which may be empty.
func (b *Backend) ListObjects(ctx context.Context, prefix, startAfter string) ([]objectstore.ObjectInfo, error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, MaxKeys: objectstore.MaxKeysPerRequest, FetchOwner: new(false)}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	var page []objectstore.ObjectInfo
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, b.describeError("list", prefix, object.Err)
		}
		if strings.HasSuffix(object.Key, "/") { // consoles create such objects for directories
			continue
		}
		key := strings.TrimPrefix(object.Key, b.prefix)
		if key <= startAfter || !strings.HasPrefix(object.Key, options.Prefix) {
			return nil, b.describeError("list", prefix, fmt.Errorf("expected a key after %q, actual %q", b.prefix+startAfter, object.Key))
		}
		if page, startAfter = append(page, objectstore.ObjectInfo{Key: key, SizeBytes: object.Size}), key; len(page) == objectstore.MaxKeysPerRequest {
			break
		}
	}
	// The iterator ends without an error if ctx does.
	return page, b.describeError("list", prefix, ctx.Err())
}

// DeleteObjects implements objectstore.Backend.
func (b *Backend) DeleteObjects(ctx context.Context, keys []string) error {
	results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, func(yield func(minio.ObjectInfo) bool) {
		for _, key := range keys {
			if !yield(minio.ObjectInfo{Key: b.prefix + key}) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return b.describeError("delete", keys[0], err)
	}
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return b.describeError("delete", strings.TrimPrefix(result.ObjectName, b.prefix), result.Err)
		}
	}
	return b.describeError("delete", keys[0], ctx.Err())
}

// describeError adds the class and the object to err, unless that is nil.
func (b *Backend) describeError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	class := classifyError(err)
	if response := minio.ToErrorResponse(err); response.Code != "" {
		err = fmt.Errorf("%.64q: %.200q", response.Code, response.Message)
	}
	return fmt.Errorf("%w: %s s3://%s/%s%s: %w", class, operation, b.bucket, b.prefix, key, err)
}

func classifyError(err error) error {
	response := minio.ToErrorResponse(err)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, errNoCredentials) {
		return objectstore.ErrDenied
	}
	switch response.Code {
	case minio.NoSuchKey:
		return objectstore.ErrNotFound
	case minio.AccessDenied, minio.NoSuchBucket, minio.InvalidBucketName, minio.AuthorizationHeaderMalformed, minio.InvalidRegion, "InvalidToken", "ExpiredToken":
		return objectstore.ErrDenied
	}
	switch response.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusMovedPermanently:
		return objectstore.ErrDenied
	}
	return objectstore.ErrUnavailable
}

// guardedReader ends the reads of net/http, which can continue after a request has returned.
type guardedReader struct {
	mutex  sync.Mutex
	reader io.Reader // nil after detach
}

func (r *guardedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reader == nil {
		return 0, io.ErrClosedPipe
	}
	return r.reader.Read(buffer)
}

// detach waits for a Read in progress.
func (r *guardedReader) detach() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reader = nil
}
