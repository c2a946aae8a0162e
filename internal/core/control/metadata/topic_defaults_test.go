package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func newSingleNodeView(t *testing.T, clusterVersion version.Number) *View {
	view, err := NewInitialView(identity.ClusterID{1}, Join{Name: "n1", Token: identity.Token{1}, Versions: version.Range{Min: 1, Max: clusterVersion}})
	require.NoError(t, err)
	return view
}

func TestUpgradedClusterCreatesTopicsAutomaticallyOnlyByChoice(t *testing.T) {
	require.True(t, newSingleNodeView(t, version.V4).AutoCreatesTopics())
	view, change := newSingleNodeView(t, version.V3), &ChangeSettings{AutoCreation: new(NewOverride(true))}
	require.ErrorIs(t, view.ValidateSettingsChange(change), ErrInvalidSetting)
	require.ErrorIs(t, view.ValidateNewTopic("__debezium", 1, view.ApplyDefaults(TopicSettings{})), ErrInvalidTopicName)
	view, _, err := view.ApplyCommand(view.NewCommand(Operation{ActivateVersion: &ActivateVersion{Version: version.V4, LastNodeID: 1}}))
	require.NoError(t, err)
	require.ErrorIs(t, view.CheckAutoCreation("events", time.Unix(1, 0)), ErrTopicNotFound)
	require.NoError(t, view.ValidateNewTopic("__debezium", 1, view.ApplyDefaults(TopicSettings{})))
	view, _, err = view.ApplyCommand(view.NewCommand(Operation{ChangeSettings: change}))
	require.NoError(t, err)
	require.NoError(t, view.CheckAutoCreation("events", time.Unix(1, 0)))
}

func TestEveryRecentlyDeletedNameIsRefusedInBoundedSpace(t *testing.T) {
	view, now := newSingleNodeView(t, version.V4), time.Unix(1_800_000_000, 0)
	for index := range 3 * maxDeletedNameCount {
		name, id := fmt.Sprint(index), identity.Token{2, byte(index), byte(index >> 8)}
		creation := &CreateTopic{ID: id, Name: name, Settings: view.ApplyDefaults(TopicSettings{}), Placements: [][]identity.NodeID{{1}}}
		next, _, err := view.ApplyCommand(view.NewCommand(Operation{CreateTopic: creation}, Operation{DeleteTopic: &DeleteTopic{ID: id, TimeMillis: now.UnixMilli()}}))
		require.NoError(t, err)
		view, err = DecodeView(next.Encode())
		require.NoError(t, err)
		require.Error(t, view.CheckAutoCreation(name, now.Add(AutoCreationPause-time.Second)))
		require.Error(t, view.CheckAutoCreation("0", now))
		require.NoError(t, view.CheckAutoCreation(name, now.Add(AutoCreationPause)))
		require.Error(t, view.CheckAutoCreation(fmt.Sprint(index/2), now))
		require.NoError(t, view.CheckAutoCreation("other", now))
		require.LessOrEqual(t, len(view.Settings.DeletedNameFilter), 2*(8+nameFilterBytes))
		require.LessOrEqual(t, len(view.Settings.DeletedNames), 2*maxDeletedNameCount*deletedNameBytes)
	}
}
