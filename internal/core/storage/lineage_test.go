package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestOnlyAStartWithoutProofBeginsALineage(t *testing.T) {
	node := startJoinedNode(t)
	first := node.store.GetIdentity()
	require.False(t, first.Lineage.IsPending)
	node.restartProcess()
	require.Equal(t, first, node.store.GetIdentity())

	node.killProcess()
	node.fileSystem.LosePower(nil)
	node.startProcess()
	second := node.store.GetIdentity()
	require.True(t, second.Lineage.IsPending)
	require.NotEqual(t, first.GetLineageID(), second.GetLineageID())
	node.restartProcess()
	require.Equal(t, second, node.store.GetIdentity())

	// An operator restores only the identity file. Peers would refuse its lineage.
	node.killProcess()
	require.NoError(t, vfs.WriteDocument(node.fileSystem, node.store.config.getPath(identityFileName), identityVersion, first))
	node.startProcess()
	require.NotEqual(t, first.GetLineageID(), node.store.GetIdentity().GetLineageID())
}

func TestCopyThatSharesTheRuntimeDirectoryHasNoProof(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1)
	node.syncWAL()
	node.killProcess()
	config := node.newConfig()
	config.DataDirectory = "/copy"
	require.NoError(t, node.fileSystem.Rename(dataDirectory, config.DataDirectory))
	var err error
	node.store, err = Open(config)
	require.NoError(t, err)
	require.True(t, node.loadStored(1).State.HardState.IsRecovering)
}

func TestRefusedCopyOpensOnlyAfterAFork(t *testing.T) {
	node, isSaved := startJoinedNode(t), false
	node.store.UpdateIdentity(func(stored *Identity) { stored.Refusal = "its original runs" }, func() {})
	node.store.UpdateIdentity(func(stored *Identity) { stored.Lineage.Rank = 7 }, func() { isSaved = true })
	node.waitUntil(func() bool { return isSaved })
	node.killProcess()
	node.fileSystem.LosePower(nil)
	_, err := Open(node.newConfig())
	require.ErrorIs(t, err, ErrRefusedCopy)
	require.ErrorContains(t, err, "its original runs")

	_, _, err = Fork(node.fileSystem, dataDirectory, "drill")
	require.NoError(t, err)
	node.startProcess()
}
