package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const (
	unlimitedRate  = "unlimited"
	automaticCount = "auto"
)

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
	{"refill-delay", "refill_delay_ms", formatRefillDelay, parseRefillDelay},
	{"auto-create-topics", "auto_create_topics", formatAutoCreation, parseAutoCreation},
	{"default-partitions", "default_partition_count", formatDefaultPartitions, parseDefaultPartitions},
	{"default-replicas", "default_replica_count", formatDefaultReplicas, parseDefaultReplicas},
	{"default-retention-time", "default_retention_ms", formatDefaultRetention, parseDefaultRetention},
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

func formatSwitch(isOn bool) string {
	if isOn {
		return "on"
	}
	return "off"
}

func parseSwitch(text string, isOn **bool) error {
	switch text {
	case "on", "true", "yes", "enabled", "1":
		*isOn = new(true)
	case "off", "false", "no", "disabled", "0":
		*isOn = new(false)
	default:
		return errors.New("expected on or off")
	}
	return nil
}

func parseCount(text string, count **int) error {
	number, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("expected a decimal integer")
	}
	*count = &number
	return nil
}

func formatRebalancing(settings admin.Settings) string { return formatSwitch(settings.IsRebalancing) }

func parseRebalancing(text string, change *admin.SettingsChange) error {
	return parseSwitch(text, &change.IsRebalancing)
}

func formatAutoCreation(settings admin.Settings) string {
	return formatSwitch(settings.AutoCreatesTopics)
}

func parseAutoCreation(text string, change *admin.SettingsChange) error {
	return parseSwitch(text, &change.AutoCreatesTopics)
}

func formatDefaultPartitions(settings admin.Settings) string {
	return strconv.Itoa(max(settings.DefaultPartitionCount, 1))
}

func parseDefaultPartitions(text string, change *admin.SettingsChange) error {
	if text == "0" {
		return errors.New("expected at least 1")
	}
	return parseCount(text, &change.DefaultPartitionCount)
}

func formatDefaultReplicas(settings admin.Settings) string {
	if settings.DefaultReplicaCount == 0 {
		return automaticCount
	}
	return strconv.Itoa(settings.DefaultReplicaCount)
}

func parseDefaultReplicas(text string, change *admin.SettingsChange) error {
	if text == automaticCount {
		text = "0"
	}
	return parseCount(text, &change.DefaultReplicaCount)
}

func formatDefaultRetention(settings admin.Settings) string {
	return formatRetention(time.Duration(settings.DefaultRetentionMillis)*time.Millisecond, formatDuration)
}

func parseDefaultRetention(text string, change *admin.SettingsChange) error {
	if text == unlimitedRate {
		text = "0"
	}
	return parseMillis(text, &change.DefaultRetentionMillis)
}

func formatRefillDelay(settings admin.Settings) string {
	return formatDuration(time.Duration(settings.RefillDelayMillis) * time.Millisecond)
}

func parseRefillDelay(text string, change *admin.SettingsChange) error {
	return parseMillis(text, &change.RefillDelayMillis)
}

func parseMillis(text string, millis **int64) error {
	duration, err := parseDuration(text)
	if err == nil && duration%time.Millisecond != 0 {
		err = errors.New("expected whole milliseconds")
	}
	*millis = new(duration.Milliseconds())
	return err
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
	return parseCount(text, &change.TransferConcurrency)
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
