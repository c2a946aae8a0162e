package coordinator

import (
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// Reasons to refuse a request. Most correspond to one Kafka error code.
var (
	ErrInvalidGroupName      = errcode.New("invalid_consumer_group_name", "invalid consumer group name")
	ErrInvalidSessionTimeout = errcode.New("invalid_session_timeout", "invalid session timeout")
	ErrInconsistentProtocol  = errcode.New("inconsistent_group_protocol", "inconsistent group protocol")

	ErrGroupNotFound  = errcode.New("consumer_group_not_found", "consumer group not found")
	ErrGroupNotEmpty  = errcode.New("consumer_group_not_empty", "consumer group has members")
	ErrLimitExceeded  = consumergroup.ErrLimitExceeded
	ErrOtherGroupType = errcode.New("other_group_type", "the group cannot change to the consumer protocol")

	ErrUnknownMember       = consumergroup.ErrUnknownMember
	ErrFencedInstance      = consumergroup.ErrFencedInstance
	ErrIllegalGeneration   = consumergroup.ErrIllegalGeneration
	ErrRebalanceInProgress = errcode.New("rebalance_in_progress", "a rebalance is in progress")

	// ErrChangeRequired answers a ConsumerHeartbeat that the caller must repeat with MayChange.
	ErrChangeRequired = errcode.NewRetryable("change_required", "the heartbeat changes its group")
	// ErrPending answers a Join, Sync or ConsumerHeartbeat that still waits for other members. The caller
	// repeats the request at once, which also keeps the member's session alive.
	ErrPending = errcode.NewRetryable("rebalance_pending", "other members have yet to respond")
)
