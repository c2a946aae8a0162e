//go:build s3

package s3store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/testing/s3test"
)

func TestRealServer(t *testing.T) {
	server := s3test.StartServer(t)
	t.Run("contract", func(t *testing.T) {
		objectstoretest.RunContractTests(t, func(t *testing.T) objectstore.Backend {
			return openBackend(t, server.GetLocation(rand.Text()), server.CredentialsFile)
		})
	})
	t.Run("wrong bucket", func(t *testing.T) {
		location := server.GetLocation("")
		location.URL = "s3://absent-bucket"
		backend := openBackend(t, location, server.CredentialsFile)
		_, err := backend.GetObject(t.Context(), "a", 0, 1)
		require.ErrorIs(t, err, objectstore.ErrDenied)
		require.ErrorContains(t, err, "s3://absent-bucket/a")
	})
	t.Run("replaced credentials", func(t *testing.T) {
		path := s3test.WriteCredentialsFile(t, s3test.AccessKey, "wrong-secret")
		backend := openBackend(t, server.GetLocation("replaced"), path)
		for name, err := range runOperations(t.Context(), backend) {
			require.ErrorIs(t, err, objectstore.ErrDenied, name)
			require.NotContains(t, err.Error(), "wrong-secret")
		}
		require.NoError(t, os.Rename(s3test.WriteCredentialsFile(t, s3test.AccessKey, s3test.SecretKey), path))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, poll.WaitUntil(ctx, func() error { return runOperations(ctx, backend)["put"] }))
	})
	for _, fault := range []s3test.Fault{
		s3test.FaultThrottle, s3test.FaultInternalError, s3test.FaultReset, s3test.FaultSilence, s3test.FaultLostResponse, s3test.FaultCutResponse,
	} {
		t.Run(fmt.Sprint("fault ", fault), func(t *testing.T) { checkFault(t, server, fault) })
	}
}

func checkFault(t *testing.T, server s3test.Server, fault s3test.Fault) {
	proxy := s3test.StartProxy(t, server, 1)
	backend := openBackend(t, proxy.GetLocation(rand.Text()), server.CredentialsFile)
	require.NoError(t, backend.PutObject(t.Context(), "a", bytes.NewReader(make([]byte, 1000)), 1000))

	proxy.SetConditions(s3test.Conditions{FaultProbability: 1, Faults: []s3test.Fault{fault}})
	ctx := t.Context()
	if fault == s3test.FaultSilence {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
	}
	for name, err := range runOperations(ctx, backend) {
		require.ErrorIs(t, err, objectstore.ErrUnavailable, name)
	}

	proxy.SetConditions(s3test.Conditions{Delay: 30 * time.Millisecond})
	content := make([]byte, 8<<20)
	rand.Read(content)
	require.NoError(t, backend.PutObject(t.Context(), "a", bytes.NewReader(content), int64(len(content))))
	body, err := backend.GetObject(t.Context(), "a", 1, int64(len(content)))
	require.NoError(t, err)
	actual, err := io.ReadAll(body)
	require.NoError(t, errors.Join(err, body.Close()))
	require.True(t, bytes.Equal(content[1:], actual))
}
