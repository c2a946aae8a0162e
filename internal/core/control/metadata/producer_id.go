package metadata

import (
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/version"
)

// TopicEpoch is a logical clock that advances when a topic is created or recovered. A producer ID
// holds the value at which it was issued. It stays 0 in cluster version 1.
type TopicEpoch uint64

// A producer ID is a flag, the low bits of the issuer's TopicEpoch, and random bits.
const (
	producerIDEpochFlag  = 1 << 62
	producerIDRandomBits = 46
	// maxEpochLead is how far an ID's epoch may be ahead of a view. A larger difference means
	// that the low bits have wrapped around.
	maxEpochLead = 1024
	// topicEpochGap is what a new History skips, for the topics of the entries that it lost.
	topicEpochGap = 64
)

// In cluster version 1 it is the issue time and random bits. It lacks the flag.
const (
	timedIDStartSeconds = 1_735_689_600 // 2025-01-01 in Unix time
	timedIDUnitSeconds  = 64
	timedIDRandomBits   = 38
)

// NewProducerID returns an ID that any node can issue without coordination.
func (v *View) NewProducerID(now time.Time, random *rand.Rand) int64 {
	if !v.Supports(version.ProducerOrigins) {
		issueTime := min(max((now.Unix()-timedIDStartSeconds)/timedIDUnitSeconds, 0), producerIDEpochFlag>>timedIDRandomBits-1)
		return issueTime<<timedIDRandomBits | random.Int64N(1<<timedIDRandomBits)
	}
	return producerIDEpochFlag | int64(uint16(v.LastTopicEpoch))<<producerIDRandomBits | random.Int64N(1<<producerIDRandomBits)
}

// IsProducerIDBefore reports whether this cluster issued producerID before epoch began. That
// includes an ID from a node that had not learned of epoch yet.
func (v *View) IsProducerIDBefore(producerID int64, epoch TopicEpoch) bool {
	if producerID&producerIDEpochFlag == 0 {
		return !v.InitialClusterVersion.Supports(version.ProducerOrigins) && epoch > 0
	}
	latest := v.LastTopicEpoch + maxEpochLead
	age := TopicEpoch(uint16(latest) - uint16(producerID>>producerIDRandomBits))
	return age <= latest && latest-age < epoch
}

func (t *transaction) advanceTopicEpoch(step TopicEpoch) TopicEpoch {
	if t.Supports(version.ProducerOrigins) {
		t.LastTopicEpoch += step
	}
	return t.LastTopicEpoch
}

// renewTopicEpochs gives one new epoch to the topics whose groups restart.
func (t *transaction) renewTopicEpochs(restarts []GroupRestart) {
	if len(restarts) == 0 {
		return
	}
	epoch := t.advanceTopicEpoch(1)
	for _, restart := range restarts {
		group, _ := t.GetGroup(restart.GroupID)
		if topic, _ := t.GetTopicByID(group.TopicID); topic.Epoch != epoch {
			topic.Epoch = epoch
			t.writeTopic(topic)
		}
	}
}
