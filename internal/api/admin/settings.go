package admin

import (
	"cmp"
	"context"
	"net/http"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const settingsPath = "/v1/config"

// Settings is the response of GET and PATCH /v1/config. metadata.Settings describes the fields.
type Settings struct {
	IsRebalancing          bool  `json:"rebalancing"`
	TransferBytesPerSecond int64 `json:"transfer_rate_bytes_per_second"`
	TransferConcurrency    int   `json:"transfer_concurrency"`
	DiskLimitPercent       int   `json:"disk_limit_percent"`
	RefillDelayMillis      int64 `json:"refill_delay_ms"`
	AutoCreatesTopics      bool  `json:"auto_create_topics"`
	DefaultPartitionCount  int   `json:"default_partition_count"`
	// DefaultReplicaCount is 0 for 3, or one per node until three have joined.
	DefaultReplicaCount    int   `json:"default_replica_count"`
	DefaultRetentionMillis int64 `json:"default_retention_ms"`
}

// SettingsChange is the body of PATCH /v1/config. A nil field keeps its value.
type SettingsChange struct {
	IsRebalancing          *bool  `json:"rebalancing,omitempty"`
	TransferBytesPerSecond *int64 `json:"transfer_rate_bytes_per_second,omitempty"`
	TransferConcurrency    *int   `json:"transfer_concurrency,omitempty"`
	DiskLimitPercent       *int   `json:"disk_limit_percent,omitempty"`
	RefillDelayMillis      *int64 `json:"refill_delay_ms,omitempty"`
	AutoCreatesTopics      *bool  `json:"auto_create_topics,omitempty"`
	DefaultPartitionCount  *int   `json:"default_partition_count,omitempty"`
	DefaultReplicaCount    *int   `json:"default_replica_count,omitempty"`
	DefaultRetentionMillis *int64 `json:"default_retention_ms,omitempty"`
}

// Convert returns the operation for c, or the error that it gets in every cluster.
func (c SettingsChange) Convert() (*metadata.ChangeSettings, error) {
	change := &metadata.ChangeSettings{
		IsRebalancing: c.IsRebalancing, TransferBytesPerSecond: c.TransferBytesPerSecond, TransferConcurrency: c.TransferConcurrency,
		DiskLimitPercent: c.DiskLimitPercent, RefillDelayMillis: c.RefillDelayMillis, AutoCreation: convertOverride(c.AutoCreatesTopics),
	}
	retentionTime, err := TopicSettings{RetentionMillis: c.DefaultRetentionMillis}.getRetentionTime()
	if c.DefaultPartitionCount != nil || c.DefaultReplicaCount != nil || retentionTime != nil {
		change.TopicDefaults = &metadata.AlterTopic{PartitionCount: c.DefaultPartitionCount, ReplicaCount: c.DefaultReplicaCount, RetentionTime: retentionTime}
	}
	return change, cmp.Or(err, change.Validate())
}

// GetSettings returns the cluster settings.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	var settings Settings
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: settingsPath}, &settings)
	return settings, err
}

// ChangeSettings commits change and returns all settings.
func (c *Client) ChangeSettings(ctx context.Context, change SettingsChange) (Settings, error) {
	var settings Settings
	err := c.Call(ctx, newReversibleRequest(http.MethodPatch, settingsPath, change), &settings)
	return settings, err
}

func (s *clusterService) getSettings(request *http.Request) (Settings, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return Settings{}, err
	}
	return describeSettings(view), nil
}

func (s *clusterService) changeSettings(request *http.Request) (Settings, error) {
	body, err := decodeBody[SettingsChange](request)
	if err != nil {
		return Settings{}, err
	}
	change, err := body.Convert()
	if err != nil {
		return Settings{}, err
	}
	view, err := s.syncView(request.Context())
	if err == nil {
		err = view.ValidateSettingsChange(change)
	}
	if err == nil {
		view, err = s.submitChange(request, controller.Request{ChangeSettings: change})
	}
	if err != nil {
		return Settings{}, err
	}
	settings := describeSettings(view)
	s.getRequestLogger(request).Info("changed the cluster settings", "settings", settings)
	return settings, nil
}

func describeSettings(view *metadata.View) Settings {
	settings, defaults := view.Settings, view.Settings.TopicDefaults
	return Settings{
		IsRebalancing:          settings.IsRebalancing,
		TransferBytesPerSecond: settings.TransferBytesPerSecond,
		TransferConcurrency:    settings.TransferConcurrency,
		DiskLimitPercent:       settings.DiskLimitPercent,
		RefillDelayMillis:      settings.RefillDelayMillis,
		AutoCreatesTopics:      view.AutoCreatesTopics(),
		DefaultPartitionCount:  defaults.GetPartitionCount(),
		DefaultReplicaCount:    defaults.Settings.ReplicaCount,
		DefaultRetentionMillis: defaults.Settings.RetentionTime.Milliseconds(),
	}
}
