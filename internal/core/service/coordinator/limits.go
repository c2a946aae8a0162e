package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// Limits of requests and groups. Those that Kafka has too equal its defaults.
const (
	// MaxNameBytes applies to the name of a group, protocol or protocol type, and to a
	// member ID, instance ID or client ID.
	MaxNameBytes           = 1024
	MaxOffsetMetadataBytes = 4096
	MaxMemberCount         = consumergroup.MaxMemberCount
	MinSessionTimeout      = 6 * time.Second
	MaxSessionTimeout      = 30 * time.Minute

	maxProtocolCount = 16
	// maxGroupBytes also bounds a command and a response.
	maxGroupBytes = 8 << 20
	// maxShardBytes keeps the state of a shard within one frame of a catch-up.
	maxShardBytes = 16 << 20
	// rebalanceReserveBytes is the part of a shard that new groups and offsets cannot
	// take, so that the groups of a full shard can still rebalance.
	rebalanceReserveBytes = 2 << 20
	shardCapacityBytes    = maxShardBytes - rebalanceReserveBytes
)

// The sizes that count toward the limits, besides strings and byte slices. Each is at
// least the size in memory and the size in a snapshot.
const (
	groupOverheadBytes    = 192
	memberOverheadBytes   = 144
	protocolOverheadBytes = 40
	offsetOverheadBytes   = 40
)

// ValidateGroupName returns an error that wraps ErrInvalidGroupName, or nil.
func ValidateGroupName(name string) error {
	if len(name) == 0 || len(name) > MaxNameBytes {
		return fmt.Errorf("%w: expected 1 to %d bytes, actual %d", ErrInvalidGroupName, MaxNameBytes, len(name))
	}
	return nil
}

// validate checks what does not depend on the state of the group.
func (r *Request) validate() error {
	if r.List != nil {
		return nil
	}
	if err := ValidateGroupName(r.Group); err != nil {
		return err
	}
	if err := validateNames(r.Sender.MemberID, r.Sender.InstanceID); err != nil {
		return err
	}
	switch {
	case r.Join != nil && r.Sender.MemberID == "":
		return fmt.Errorf("%w: join without a member ID", errcode.ErrInvalidArgument)
	case r.Join != nil:
		return r.Join.Member.validate()
	case r.ConsumerHeartbeat != nil:
		return r.validateConsumerHeartbeat()
	case r.Sync != nil:
		return checkSize("assignment", sumSizes(r.Sync.Assignments, (*Assignment).getSizeBytes), maxGroupBytes)
	case r.CommitOffsets != nil:
		return checkSize("commit", sumSizes(r.CommitOffsets.Offsets, (*Offset).getSizeBytes), maxGroupBytes)
	default:
		return nil
	}
}

func (r *Request) validateConsumerHeartbeat() error {
	h := &r.ConsumerHeartbeat.Heartbeat
	return cmp.Or(h.Validate(consumergroup.Sender(r.Sender)), validateNames(h.Client.ID, h.Client.Host, h.Client.RackID), validateNames(h.Subscription.Topics...),
		checkSize("subscription", h.Subscription.GetSizeBytes(), maxGroupBytes))
}

func (s *MemberSettings) validate() error {
	if s.SessionTimeout < MinSessionTimeout || s.SessionTimeout > MaxSessionTimeout {
		return fmt.Errorf("%w %s: expected %s to %s", ErrInvalidSessionTimeout, s.SessionTimeout, MinSessionTimeout, MaxSessionTimeout)
	}
	if len(s.Protocols) == 0 || len(s.Protocols) > maxProtocolCount {
		return fmt.Errorf("%w: expected 1 to %d protocols, actual %d", ErrInconsistentProtocol, maxProtocolCount, len(s.Protocols))
	}
	names := []string{s.ClientID, s.ClientHost}
	for _, protocol := range s.Protocols {
		names = append(names, protocol.Name)
	}
	if err := validateNames(names...); err != nil {
		return err
	}
	return checkSize("member", s.getSizeBytes(), maxGroupBytes)
}

func validateNames(names ...string) error {
	for _, name := range names {
		if len(name) > MaxNameBytes {
			return fmt.Errorf("%w: name %.40q has %d bytes: the limit is %d", errcode.ErrInvalidArgument, name, len(name), MaxNameBytes)
		}
	}
	return nil
}

func checkSize(subject string, sizeBytes, availableBytes int) error {
	if sizeBytes > max(availableBytes, 0) {
		return fmt.Errorf("%w: the %s needs %d bytes, and %d are available", ErrLimitExceeded, subject, sizeBytes, max(availableBytes, 0))
	}
	return nil
}

func sumSizes[T any](elements []T, getSizeBytes func(*T) int) (sizeBytes int) {
	for index := range elements {
		sizeBytes += getSizeBytes(&elements[index])
	}
	return sizeBytes
}
