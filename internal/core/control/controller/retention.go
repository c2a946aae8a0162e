package controller

import "github.com/churnlog/churnlog/internal/core/control/metadata"

// RetentionPausedWarning is an element of Status.Warnings.
const RetentionPausedWarning = "retention is paused on partitions whose leader cannot reach the controller leader, so their disks can fill"

// describePausedRetention returns the warnings about retention in a cluster without a controller leader.
func describePausedRetention(view *metadata.View) []string {
	for topic := range view.Topics() {
		if settings := topic.Settings; settings.RetentionTime > 0 || settings.RetentionBytes > 0 || settings.Compaction.Policy.Compacts() {
			return []string{RetentionPausedWarning}
		}
	}
	return nil
}
