package admin

import (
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
}

// SettingsChange is the body of PATCH /v1/config. A nil field keeps its value.
type SettingsChange struct {
	IsRebalancing          *bool  `json:"rebalancing,omitempty"`
	TransferBytesPerSecond *int64 `json:"transfer_rate_bytes_per_second,omitempty"`
	TransferConcurrency    *int   `json:"transfer_concurrency,omitempty"`
	DiskLimitPercent       *int   `json:"disk_limit_percent,omitempty"`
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

func (s *server) getSettings(request *http.Request) (Settings, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return Settings{}, err
	}
	return describeSettings(view.Settings), nil
}

func (s *server) changeSettings(request *http.Request) (Settings, error) {
	body, err := decodeBody[SettingsChange](request)
	if err != nil {
		return Settings{}, err
	}
	view, err := s.submitChange(request, controller.Request{ChangeSettings: new(metadata.ChangeSettings(body))})
	if err != nil {
		return Settings{}, err
	}
	settings := describeSettings(view.Settings)
	s.getRequestLogger(request).Info("changed the cluster settings", "settings", settings)
	return settings, nil
}

func describeSettings(settings metadata.Settings) Settings {
	return Settings{
		IsRebalancing:          settings.IsRebalancing,
		TransferBytesPerSecond: settings.TransferBytesPerSecond,
		TransferConcurrency:    settings.TransferConcurrency,
		DiskLimitPercent:       settings.DiskLimitPercent,
	}
}
