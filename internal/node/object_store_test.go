package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/platform/dirstore"
	"github.com/churnlog/churnlog/internal/platform/pacedstore"
)

func TestOnlyS3NeedsCredentials(t *testing.T) {
	openBackend, err := new(Config).newObjectStoreOpener()
	require.NoError(t, err)
	directory := t.TempDir()
	backend, err := openBackend(objectstore.Location{URL: "file://" + directory})
	require.NoError(t, err)
	require.Equal(t, pacedstore.Backend{Backend: dirstore.New(directory)}, backend)
	_, err = openBackend(objectstore.Location{URL: "s3://bucket", Region: "us-east-1"})
	require.ErrorIs(t, err, objectstore.ErrDenied)
	require.ErrorContains(t, err, "--remote-credentials-file")

	_, err = (&Config{RemoteCredentialsFile: filepath.Join(t.TempDir(), "absent")}).newObjectStoreOpener()
	require.ErrorContains(t, err, "--remote-credentials-file")
}
