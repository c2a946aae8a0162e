// Package objectstoretest has the tests that every objectstore.Backend must pass, and a backend in memory.
package objectstoretest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// RunContractTests checks the documented behavior of objectstore.Backend. newBackend returns one without objects.
func RunContractTests(t *testing.T, newBackend func(t *testing.T) objectstore.Backend) {
	t.Run("ranges", func(t *testing.T) { checkRanges(t, newBackend(t)) })
	t.Run("failed body", func(t *testing.T) { checkFailedBody(t, newBackend(t)) })
	t.Run("listing order", func(t *testing.T) { checkListingOrder(t, newBackend(t)) })
	t.Run("pages and deletion", func(t *testing.T) { checkPagesAndDeletion(t, newBackend(t)) })
}

func checkRanges(t *testing.T, backend objectstore.Backend) {
	_, err := readObject(t, backend, "a/b", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	putObject(t, backend, "a/b", "replaced by a shorter object")
	putObject(t, backend, "a/b", "0123456789")
	putObject(t, backend, "a/empty", "")
	for _, test := range []struct {
		key                string
		position, maxBytes int64
		expected           string
	}{
		{"a/b", 0, 10, "0123456789"},
		{"a/b", 0, 1, "0"},
		{"a/b", 3, 4, "3456"},
		{"a/b", 8, 100, "89"},
		{"a/b", 10, 1, ""},
		{"a/b", 50, 1, ""},
		{"a/empty", 0, 1, ""},
	} {
		actual, err := readObject(t, backend, test.key, test.position, test.maxBytes)
		require.NoError(t, err, "%+v", test)
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func checkFailedBody(t *testing.T, backend objectstore.Backend) {
	const prefixBytes = 300 << 10
	putObject(t, backend, "existing", "intact")
	for _, key := range []string{"existing", "new"} {
		for _, end := range []io.Reader{strings.NewReader(""), iotest.ErrReader(errors.New("digest mismatch"))} {
			body := io.MultiReader(bytes.NewReader(make([]byte, prefixBytes)), end)
			require.ErrorIs(t, backend.PutObject(t.Context(), key, body, prefixBytes+1), objectstore.ErrUnavailable)
		}
	}
	actual, err := readObject(t, backend, "existing", 0, prefixBytes)
	require.NoError(t, err)
	require.Equal(t, "intact", actual)
	page, err := backend.ListObjects(t.Context(), "", "")
	require.NoError(t, err)
	require.Equal(t, []objectstore.ObjectInfo{{Key: "existing", SizeBytes: 6}}, page)
}

func checkListingOrder(t *testing.T, backend objectstore.Backend) {
	keys := []string{"s", "t/1/0/a", "t/1/0/b", "t/1/1/a", "t/1/10/a", "t/1/2/a", "t/10/0/a", "t/2/0/a", "t0/a"}
	for _, key := range slices.Backward(keys) {
		putObject(t, backend, key, key)
	}
	require.Equal(t, keys, listKeys(t, backend, "", ""))
	require.Equal(t, keys[1:8], listKeys(t, backend, "t/", ""))
	require.Equal(t, keys[3:4], listKeys(t, backend, "t/1/1/", ""))
	require.Empty(t, listKeys(t, backend, "missing/", ""))
	for index := 1; index < 8; index++ {
		require.Equal(t, keys[index+1:8], listKeys(t, backend, "t/", keys[index]), "after %q", keys[index])
	}
	require.Equal(t, keys[3:8], listKeys(t, backend, "t/", "t/1/0/missing"))
}

func checkPagesAndDeletion(t *testing.T, backend objectstore.Backend) {
	keys := make([]string, objectstore.MaxKeysPerRequest+1)
	for index := range keys {
		keys[index] = fmt.Sprintf("many/%04d", index)
		putObject(t, backend, keys[index], "x")
	}
	require.Equal(t, keys, listKeys(t, backend, "many/", ""))
	require.NoError(t, backend.DeleteObjects(t.Context(), keys[1:]))
	require.NoError(t, backend.DeleteObjects(t.Context(), []string{keys[1], "missing/key"}))
	require.Equal(t, keys[:1], listKeys(t, backend, "", ""))
	_, err := readObject(t, backend, keys[1], 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func putObject(t *testing.T, backend objectstore.Backend, key, content string) {
	t.Helper()
	body := struct{ io.Reader }{strings.NewReader(content)} // the bodies of the core cannot seek
	require.NoError(t, backend.PutObject(t.Context(), key, body, int64(len(content))))
}

func readObject(t *testing.T, backend objectstore.Backend, key string, position, maxBytes int64) (string, error) {
	body, err := backend.GetObject(t.Context(), key, position, maxBytes)
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(body)
	return string(content), errors.Join(err, body.Close())
}

func listKeys(t *testing.T, backend objectstore.Backend, prefix, startAfter string) []string {
	t.Helper()
	keys := []string{}
	for {
		page, err := backend.ListObjects(t.Context(), prefix, startAfter)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page), objectstore.MaxKeysPerRequest)
		if len(page) == 0 {
			return keys
		}
		for _, object := range page {
			require.Greater(t, object.Key, startAfter)
			keys, startAfter = append(keys, object.Key), object.Key
		}
	}
}
