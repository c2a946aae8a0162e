package tcpnet

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// newSecuredEndpoint uses plaintext if secretFile is empty.
func newSecuredEndpoint(t testing.TB, secretFile string) endpoint {
	e := newEndpoint(t)
	if secretFile != "" {
		e.security = authtest.OpenKeyring(t, secretFile)
	}
	return e
}

func TestPeerWithoutTheSecretIsRefusedWithTheCause(t *testing.T) {
	secretFile := authtest.GenerateSecretFile(t)
	for _, test := range []struct{ serverFile, clientFile, expectedMessage string }{
		{secretFile, authtest.GenerateSecretFile(t), "different --secret-file"},
		{secretFile, "", tlsconn.ErrPeerUsesTLS.Error()},
		{"", secretFile, tlsconn.ErrPeerUsesPlaintext.Error()},
	} {
		server, accepted := newSecuredEndpoint(t, test.serverFile), newRecorder()
		client := newSecuredEndpoint(t, test.clientFile)
		dialed := client.dialRecorder(server.startListener(accepted.acceptConn).GetAddress())
		client.runOnLoop(func() { dialed.conn.Send([]byte("hello")) })
		require.ErrorContains(t, receiveValue(t, dialed.closed), test.expectedMessage)
		var hasReachedLoop bool
		server.runOnLoop(func() { hasReachedLoop = accepted.conn != nil })
		require.Equal(t, test.serverFile == "", hasReachedLoop)
		require.Empty(t, accepted.frames)
	}
}

func TestTLSConnectionCarriesFramesUntilItsSecretIsReplaced(t *testing.T) {
	secretFile := authtest.GenerateSecretFile(t)
	server, client, accepted := newSecuredEndpoint(t, secretFile), newSecuredEndpoint(t, secretFile), newRecorder()
	server.maxTrustCheckInterval = time.Millisecond
	dialed := client.dialRecorder(server.startListener(accepted.acceptConn).GetAddress())
	for _, sizeBytes := range []int{1, 0, 1 << 20} {
		expected := bytes.Repeat([]byte{7}, sizeBytes)
		client.runOnLoop(func() { dialed.conn.Send(expected) })
		require.True(t, bytes.Equal(expected, receiveValue(t, accepted.frames)))
	}

	require.NoError(t, os.WriteFile(secretFile, auth.GenerateSecrets().Encode(), 0o600))
	server.security.(*auth.Keyring).ReloadFiles()
	require.Error(t, receiveValue(t, accepted.closed))
	require.Error(t, receiveValue(t, dialed.closed))
}
