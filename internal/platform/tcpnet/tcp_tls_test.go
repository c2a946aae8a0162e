package tcpnet

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/testing/poll"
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

func TestTLSConnectionOutlastsARotationOnlyIfBothEndsHaveTheNewSecret(t *testing.T) {
	serverFile, clientFile := authtest.GenerateSecretFile(t), authtest.GenerateSecretFile(t)
	server, client, accepted := newSecuredEndpoint(t, serverFile), newSecuredEndpoint(t, clientFile), newRecorder()
	server.maxTrustCheckInterval, client.maxTrustCheckInterval = time.Millisecond, time.Millisecond
	keyrings := map[string]*checkCountingKeyring{serverFile: {Keyring: server.security.(*auth.Keyring)}, clientFile: {Keyring: client.security.(*auth.Keyring)}}
	server.security, client.security = keyrings[serverFile], keyrings[clientFile]
	secrets := auth.GenerateSecrets()
	loadSecrets := func(files ...string) {
		for _, file := range files {
			require.NoError(t, os.WriteFile(file, secrets.Encode(), 0o600))
			keyrings[file].ReloadFiles()
		}
	}
	rotateSecret := func(files ...string) {
		for _, runStep := range []func() error{secrets.PrepareRotation, secrets.ActivateRotation, secrets.FinishRotation} {
			require.NoError(t, runStep())
			previousProofs := map[*tcpConn]*[]byte{}
			for _, file := range files {
				receiver := keyrings[file].remoteEnd
				previousProofs[receiver] = receiver.peerProof.Load()
			}
			loadSecrets(files...)
			for receiver, previous := range previousProofs {
				waitUntil(t, func() bool { return receiver.peerProof.Load() != previous || receiver.ctx.Err() != nil })
			}
		}
	}
	loadSecrets(serverFile, clientFile)
	dialed := client.dialRecorder(server.startListener(accepted.acceptConn).GetAddress())
	requireOpen := func() {
		for _, keyring := range keyrings {
			checkCount := keyring.checkCount.Load()
			waitUntil(t, func() bool { return keyring.checkCount.Load() > checkCount+1 || len(dialed.closed) > 0 })
		}
		require.Empty(t, dialed.closed, "the connection has closed")
		client.runOnLoop(func() { dialed.conn.Send([]byte("frame")) })
		require.Equal(t, "frame", string(receiveValue(t, accepted.frames)))
	}
	requireOpen()
	keyrings[serverFile].remoteEnd, keyrings[clientFile].remoteEnd = dialed.conn.(*tcpConn), accepted.conn.(*tcpConn)
	for range 2 {
		rotateSecret(serverFile, clientFile)
		requireOpen()
	}

	// The client lacks the next secret, and returns the server's own proof of it.
	clientEnd, serverEnd := keyrings[serverFile].remoteEnd, keyrings[clientFile].remoteEnd
	previousProof := clientEnd.peerProof.Load()
	require.NoError(t, secrets.PrepareRotation())
	loadSecrets(serverFile)
	waitUntil(t, func() bool { return clientEnd.peerProof.Load() != previousProof })
	client.runOnLoop(func() { clientEnd.sendProof(*clientEnd.peerProof.Load()) })
	waitUntil(t, func() bool { return bytes.Equal(*serverEnd.peerProof.Load(), *clientEnd.peerProof.Load()) })
	require.NoError(t, errors.Join(secrets.ActivateRotation(), secrets.FinishRotation()))
	loadSecrets(serverFile)
	require.Error(t, receiveValue(t, accepted.closed))
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		if !condition() {
			return errors.New("the condition is false")
		}
		return nil
	}))
}

type checkCountingKeyring struct {
	*auth.Keyring
	checkCount atomic.Int64
	remoteEnd  *tcpConn
}

func (k *checkCountingKeyring) IsPeerTrusted(state tls.ConnectionState, isPeerDialer bool, proof []byte) bool {
	defer k.checkCount.Add(1)
	return k.Keyring.IsPeerTrusted(state, isPeerDialer, proof)
}

// changingKeyring reports a change of its secrets at most once per millisecond.
type changingKeyring struct {
	checkCountingKeyring
	// changeCount ends at the first check.
	changeCount atomic.Int64
}

func (k *changingKeyring) GetSecretsContext() context.Context {
	if time.Sleep(time.Millisecond); k.checkCount.Load() == 0 {
		k.changeCount.Add(1)
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestChangesOfTheSecretsDoNotPostponeTheTrustCheck(t *testing.T) {
	const checkInterval, maxChangeCount = 200 * time.Millisecond, 300
	secretFile := authtest.GenerateSecretFile(t)
	server, client := newSecuredEndpoint(t, secretFile), newSecuredEndpoint(t, secretFile)
	keyring := &changingKeyring{checkCountingKeyring: checkCountingKeyring{Keyring: server.security.(*auth.Keyring)}}
	server.security, server.maxTrustCheckInterval = keyring, checkInterval
	client.dialRecorder(server.startListener(newRecorder().acceptConn).GetAddress())
	waitUntil(t, func() bool { return keyring.checkCount.Load() > 0 || keyring.changeCount.Load() >= maxChangeCount })
	require.Less(t, keyring.changeCount.Load(), int64(maxChangeCount))
}

func TestPayloadChecksumsAreOmittedOnlyIfThePeerOffersThat(t *testing.T) {
	secretFile, payload := authtest.GenerateSecretFile(t), []byte("hello")
	for protocol, omitsChecksum := range map[string]bool{"churnlog-proofs": false, auth.UncheckedFramesProtocol: true} {
		server, accepted := newSecuredEndpoint(t, secretFile), newRecorder()
		config := server.security.GetPeerTLSConfig().Clone()
		config.NextProtos = []string{protocol}
		socket, err := tls.Dial("tcp", server.startListener(accepted.acceptConn).GetAddress(), config)
		require.NoError(t, err)
		defer socket.Close()
		var expected, actual [headerBytes]byte
		encodeHeader(&expected, [][]byte{payload}, 0, omitsChecksum)

		_, err = socket.Write(append(expected[:], payload...))
		require.NoError(t, err)
		require.Equal(t, payload, receiveValue(t, accepted.frames), protocol)

		server.runOnLoop(func() { accepted.conn.Send(payload) })
		_, err = io.ReadFull(socket, actual[:])
		require.NoError(t, err)
		require.Equal(t, expected, actual, protocol)
	}
}
