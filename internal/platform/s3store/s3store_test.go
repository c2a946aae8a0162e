package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/testing/s3test"
)

func openBackend(t *testing.T, location objectstore.Location, credentialsFile string) *Backend {
	credentials, err := LoadCredentialsFile(credentialsFile)
	require.NoError(t, err)
	backend, err := New(location, credentials)
	require.NoError(t, err)
	return backend
}

func startMock(t *testing.T, handler http.HandlerFunc) objectstore.Location {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return s3test.Server{Endpoint: server.URL}.GetLocation("prefix")
}

func openMockBackend(t *testing.T, handler http.HandlerFunc) *Backend {
	return openBackend(t, startMock(t, handler), s3test.WriteCredentialsFile(t, "id", "key"))
}

// runOperations returns the error of each method of backend.
func runOperations(ctx context.Context, backend *Backend) map[string]error {
	body, getErr := backend.GetObject(ctx, "a", 0, 1000)
	if getErr == nil {
		_, getErr = io.ReadAll(body)
		getErr = errors.Join(getErr, body.Close())
	}
	_, listErr := backend.ListObjects(ctx, "", "")
	return map[string]error{
		"get": getErr, "list": listErr,
		"put": backend.PutObject(ctx, "b", strings.NewReader("x"), 1), "delete": backend.DeleteObjects(ctx, []string{"b"}),
	}
}

func TestErrorsHaveAClassAndAreNotRetried(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{http.StatusForbidden, "SignatureDoesNotMatch", objectstore.ErrDenied},
		{http.StatusNotFound, "NoSuchBucket", objectstore.ErrDenied},
		{http.StatusMovedPermanently, "PermanentRedirect", objectstore.ErrDenied},
		{http.StatusBadRequest, "ExpiredToken", objectstore.ErrDenied},
		{http.StatusBadRequest, "RequestTimeout", objectstore.ErrUnavailable},
		{http.StatusServiceUnavailable, "SlowDown", objectstore.ErrUnavailable},
	} {
		var requestCount atomic.Int64
		backend := openMockBackend(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(test.status)
			fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>two\nlines</Message></Error>", test.code)
		})
		errs := runOperations(t.Context(), backend)
		for name, err := range errs {
			require.ErrorIs(t, err, test.expected, name)
			require.ErrorContains(t, err, name+" s3://churnlog/prefix/")
			require.ErrorContains(t, err, fmt.Sprintf(`%q: "two\nlines"`, test.code))
		}
		require.EqualValues(t, len(errs), requestCount.Load())
	}
}

func TestUntrustedCertificateIsDenied(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	backend := openBackend(t, s3test.Server{Endpoint: server.URL}.GetLocation(""), s3test.WriteCredentialsFile(t, "id", "key"))
	require.ErrorIs(t, runOperations(t.Context(), backend)["get"], objectstore.ErrDenied)
}

func TestEndedContextIsNoEmptyListingOrDeletion(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, err := range runOperations(ctx, openMockBackend(t, http.NotFound)) {
		require.ErrorIs(t, err, objectstore.ErrUnavailable, name)
	}
}

func TestIgnoredRangeIsAnError(t *testing.T) {
	backend := openMockBackend(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", "Sun, 10 Jan 2027 00:00:00 GMT")
		_, _ = io.WriteString(writer, "0123456789")
	})
	_, err := backend.GetObject(t.Context(), "a", 5, 2)
	require.ErrorContains(t, err, "expected a range from byte 5")
}

func TestListingFollowsEmptyPagesAndRefusesDisorder(t *testing.T) {
	backend := openMockBackend(t, func(writer http.ResponseWriter, request *http.Request) {
		content := "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
		if request.URL.Query().Get("continuation-token") == "next" {
			content = "<Contents><Key>prefix/a/</Key></Contents><Contents><Key>prefix/b</Key><Size>3</Size></Contents>"
		}
		fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", content)
	})
	page, err := backend.ListObjects(t.Context(), "", "")
	require.NoError(t, err)
	require.Equal(t, []objectstore.ObjectInfo{{Key: "b", SizeBytes: 3}}, page)
	_, err = backend.ListObjects(t.Context(), "", "b")
	require.ErrorContains(t, err, `expected a key after "prefix/b", actual "prefix/b"`)
}

func TestDeletionFailsIfOneKeyDoes(t *testing.T) {
	backend := openMockBackend(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<DeleteResult><Deleted><Key>prefix/a</Key></Deleted><Error><Key>prefix/b</Key><Code>AccessDenied</Code></Error></DeleteResult>")
	})
	err := backend.DeleteObjects(t.Context(), []string{"a", "b"})
	require.ErrorIs(t, err, objectstore.ErrDenied)
	require.ErrorContains(t, err, "prefix/b")
}
