package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const unlimitedRate = "unlimited"

// clusterSetting is the text form of one field of admin.Settings.
type clusterSetting struct {
	name, jsonName string
	format         func(admin.Settings) string
	// parse receives lowercase text.
	parse func(text string, change *admin.SettingsChange) error
}

var clusterSettings = []clusterSetting{
	{"rebalancing", "rebalancing", formatRebalancing, parseRebalancing},
	{"transfer-rate", "transfer_rate_bytes_per_second", formatTransferRate, parseTransferRate},
	{"transfer-concurrency", "transfer_concurrency", formatTransferConcurrency, parseTransferConcurrency},
	{"disk-limit", "disk_limit_percent", formatDiskLimit, parseDiskLimit},
}

func listSettingNames() []string {
	names := make([]string, len(clusterSettings))
	for index, entry := range clusterSettings {
		names[index] = entry.name
	}
	return names
}

// findSetting ignores letter case, and accepts underscores and the names in JSON.
func findSetting(name string) (clusterSetting, error) {
	lowercaseName := strings.ToLower(strings.TrimSpace(name))
	for _, entry := range clusterSettings {
		if entry.name == strings.ReplaceAll(lowercaseName, "_", "-") || entry.jsonName == lowercaseName {
			return entry, nil
		}
	}
	return clusterSetting{}, newUsageError("unknown setting %q: expected one of %s", name, strings.Join(listSettingNames(), ", "))
}

func formatRebalancing(settings admin.Settings) string {
	if settings.IsRebalancing {
		return "on"
	}
	return "off"
}

func parseRebalancing(text string, change *admin.SettingsChange) error {
	switch text {
	case "on", "true", "yes", "enabled", "1":
		change.IsRebalancing = new(true)
	case "off", "false", "no", "disabled", "0":
		change.IsRebalancing = new(false)
	default:
		return errors.New("expected on or off")
	}
	return nil
}

func formatTransferRate(settings admin.Settings) string {
	if settings.TransferBytesPerSecond == 0 {
		return unlimitedRate
	}
	return formatSize(settings.TransferBytesPerSecond) + "/s"
}

func parseTransferRate(text string, change *admin.SettingsChange) error {
	if text == unlimitedRate {
		text = "0"
	}
	bytesPerSecond, err := parseSize[int64](strings.TrimSuffix(text, "/s"))
	change.TransferBytesPerSecond = &bytesPerSecond
	return err
}

func formatTransferConcurrency(settings admin.Settings) string {
	return strconv.Itoa(settings.TransferConcurrency)
}

func parseTransferConcurrency(text string, change *admin.SettingsChange) error {
	count, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("expected a decimal integer")
	}
	change.TransferConcurrency = &count
	return nil
}

func formatDiskLimit(settings admin.Settings) string {
	return fmt.Sprintf("%d%%", settings.DiskLimitPercent)
}

// parseDiskLimit reads 90%, 90 and 0.9 alike. A bare 1 could mean 1% as well as 100%.
func parseDiskLimit(text string, change *admin.SettingsChange) error {
	number, hasUnit := strings.CutSuffix(text, "%")
	if !hasUnit && strings.HasPrefix(number, "0.") {
		number += "e2"
	}
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || percent != float64(int(percent)) || percent == 1 && !hasUnit {
		return errors.New("expected a whole percentage, such as 90%")
	}
	change.DiskLimitPercent = new(int(percent))
	return nil
}
