package coordinator

import "github.com/churnlog/churnlog/internal/base/errcode"

// Reasons to refuse a request. Most correspond to one Kafka error code.
var (
	ErrInvalidGroupName      = errcode.New("invalid_consumer_group_name", "invalid consumer group name")
	ErrInvalidSessionTimeout = errcode.New("invalid_session_timeout", "invalid session timeout")
	ErrInconsistentProtocol  = errcode.New("inconsistent_group_protocol", "inconsistent group protocol")

	ErrGroupNotFound = errcode.New("consumer_group_not_found", "consumer group not found")
	ErrGroupNotEmpty = errcode.New("consumer_group_not_empty", "consumer group has members")
	ErrLimitExceeded = errcode.New("consumer_group_limit", "consumer group limit exceeded")

	ErrUnknownMember       = errcode.New("unknown_member", "unknown member ID")
	ErrFencedInstance      = errcode.New("fenced_instance", "another member has the instance ID")
	ErrIllegalGeneration   = errcode.New("illegal_generation", "illegal generation")
	ErrRebalanceInProgress = errcode.New("rebalance_in_progress", "a rebalance is in progress")

	// ErrPending answers a Join or Sync that still waits for other members. The caller
	// repeats the request at once, which also keeps the member's session alive.
	ErrPending = errcode.NewRetryable("rebalance_pending", "other members have yet to respond")
)
