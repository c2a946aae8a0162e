package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// objectReport is the part of the result of verify about remote storage.
type objectReport struct {
	PartitionCount int `json:"partition_count"`
	// ReadCount and ReadBytes describe the objects whose digests were compared.
	ReadCount   int                `json:"read_object_count"`
	ReadBytes   int64              `json:"read_bytes"`
	LostObjects []admin.LostObject `json:"lost_objects"`
}

// verifyObjects returns nil if no topic with the name topicName, which is empty for all, has remote storage.
func verifyObjects(ctx context.Context, client *admin.Client, topicName string, readsDigests bool) (*objectReport, error) {
	list, err := client.ListTopics(ctx)
	isSelected := func(name string) bool { return topicName == "" || name == topicName }
	topics := slices.DeleteFunc(list.Topics, func(topic admin.Topic) bool {
		return !isSelected(topic.Name) || topic.HasRemoteStorage == nil || !*topic.HasRemoteStorage || topic.State == admin.TopicDeleting
	})
	if err != nil || len(topics) == 0 {
		return nil, err
	}
	report := &objectReport{}
	for _, topic := range topics {
		report.PartitionCount += topic.PartitionCount
	}
	if readsDigests {
		digests, err := client.VerifyDigests(ctx, topics)
		report.ReadCount, report.ReadBytes, report.LostObjects = digests.ObjectCount, digests.SizeBytes, digests.LostObjects
		return report, err
	}
	listing, err := client.VerifyRemoteStorage(ctx)
	report.LostObjects = slices.DeleteFunc(listing.LostObjects, func(lost admin.LostObject) bool { return !isSelected(lost.Topic) })
	return report, err
}

// formatText and check accept a nil report.
func (r *objectReport) formatText() string {
	if r == nil {
		return ""
	}
	text := fmt.Sprintf("compared %s with the object store", english.Plural(r.PartitionCount, "partition", ""))
	if r.ReadCount > 0 {
		text += fmt.Sprintf(", and read %s of %s", english.Plural(r.ReadCount, "object", ""), humanize.Bytes(uint64(r.ReadBytes)))
	}
	return text + "\n" + formatLostObjects(r.LostObjects)
}

func (r *objectReport) check() error {
	if r == nil || len(r.LostObjects) == 0 {
		return nil
	}
	return fmt.Errorf("objects of %s are missing or damaged", english.Plural(len(r.LostObjects), "partition", ""))
}
