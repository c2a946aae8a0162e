package dirstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

func TestContract(t *testing.T) {
	objectstoretest.RunContractTests(t, func(t *testing.T) objectstore.Backend { return New(t.TempDir()) })
}

func TestMissingDirectoryIsDeniedAndNotCreated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "unmounted")
	backend := New(directory)
	require.ErrorIs(t, backend.PutObject(t.Context(), "a/b", strings.NewReader("x"), 1), objectstore.ErrDenied)
	_, err := backend.GetObject(t.Context(), "a/b", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrDenied)
	_, err = backend.ListObjects(t.Context(), "", "")
	require.ErrorIs(t, err, objectstore.ErrDenied)
	require.ErrorIs(t, backend.DeleteObjects(t.Context(), []string{"a/b"}), objectstore.ErrDenied)
	require.NoDirExists(t, directory)
}

func TestDirectoriesSortLikeTheirKeys(t *testing.T) {
	backend := New(t.TempDir())
	var expected []objectstore.ObjectInfo
	for _, key := range []string{"a-b", "a.b/c", "a/b", "a0"} {
		require.NoError(t, backend.PutObject(t.Context(), key, strings.NewReader("x"), 1))
		expected = append(expected, objectstore.ObjectInfo{Key: key, SizeBytes: 1})
	}
	actual, err := backend.ListObjects(t.Context(), "", "")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDeletionRemovesEmptyDirectoriesAndOldTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	backend := New(directory)
	for _, key := range []string{"a/b/c", "a/d", ".tmp/old", ".tmp/recent"} {
		require.NoError(t, backend.PutObject(t.Context(), key, strings.NewReader("x"), 1))
	}
	require.NoError(t, os.Chtimes(filepath.Join(directory, ".tmp/old"), time.Time{}, time.Now().Add(-2*maxTemporaryAge)))
	require.NoError(t, backend.DeleteObjects(t.Context(), []string{"a/b/c"}))
	require.NoDirExists(t, filepath.Join(directory, "a/b"))
	require.FileExists(t, filepath.Join(directory, "a/d"))
	require.NoFileExists(t, filepath.Join(directory, ".tmp/old"))
	require.FileExists(t, filepath.Join(directory, ".tmp/recent"))
}

func TestBodyFailsAfterItsContextEnds(t *testing.T) {
	backend := New(t.TempDir())
	require.NoError(t, backend.PutObject(t.Context(), "a", strings.NewReader("x"), 1))
	ctx, cancel := context.WithCancel(t.Context())
	body, err := backend.GetObject(ctx, "a", 0, 1)
	require.NoError(t, err)
	defer body.Close()
	cancel()
	_, err = io.ReadAll(body)
	require.ErrorIs(t, err, objectstore.ErrUnavailable)
}

func TestDeletionOfAnEmptyDirectoryFailsNoConcurrentRequest(t *testing.T) {
	backend, errs := New(t.TempDir()), make([]error, 4)
	var writers sync.WaitGroup
	for index := range errs {
		writers.Go(func() {
			key := fmt.Sprint("cluster/probes/", index)
			for round := 0; round < 30 && errs[index] == nil; round++ {
				putErr := backend.PutObject(t.Context(), key, strings.NewReader(""), 0)
				_, listErr := backend.ListObjects(t.Context(), "cluster/", "")
				errs[index] = errors.Join(putErr, listErr, backend.DeleteObjects(t.Context(), []string{key}))
			}
		})
	}
	writers.Wait()
	require.NoError(t, errors.Join(errs...))
}
