package consumergroup

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Limits and timing of a group.
const (
	MaxMemberCount = 2000
	// SessionTimeout is Kafka's default. The clients of this protocol have no setting for it.
	SessionTimeout = 45 * time.Second
	// MaxHeartbeatInterval is below the time for which an exiting node waits to redirect a member.
	MaxHeartbeatInterval = 3 * time.Second

	// These bound the work of PlanTarget for each topic of the cluster.
	maxPatternCount            = 64
	maxPatternBytes            = 16 << 10
	maxPatternInstructionCount = 20_000

	maxOwnedCount = 1 << 19
)

// The sizes that count toward the limits of a shard, besides strings. Each is at least the size in memory and the size in a snapshot.
const (
	groupOverheadBytes  = 160
	memberOverheadBytes = 304
	nameOverheadBytes   = 16
	topicOverheadBytes  = 32
	partitionBytes      = 48
)

// Reasons to refuse a request. Each corresponds to one Kafka error code.
var (
	ErrLimitExceeded      = errcode.New("consumer_group_limit", "consumer group limit exceeded")
	ErrUnknownMember      = errcode.New("unknown_member", "unknown member ID")
	ErrFencedInstance     = errcode.New("fenced_instance", "another member has the instance ID")
	ErrIllegalGeneration  = errcode.New("illegal_generation", "illegal generation")
	ErrUnreleasedInstance = errcode.New("unreleased_instance", "the member with the instance ID has not left")
	ErrFencedEpoch        = errcode.New("fenced_member_epoch", "fenced member epoch")
	ErrStaleEpoch         = errcode.New("stale_member_epoch", "stale member epoch")
	ErrUnknownAssignor    = errcode.New("unknown_assignor", "unknown assignor")
	ErrInvalidPattern     = errcode.New("invalid_topic_pattern", "invalid regular expression")
)

// CompilePattern returns an expression that matches the topic names that pattern matches entirely. It must not run on the loop.
func CompilePattern(pattern string) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("%w: it has %d bytes: the limit is %d", ErrInvalidPattern, len(pattern), maxPatternBytes)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrInvalidPattern, err.Error())
	}
	if program, err := syntax.Compile(parsed.Simplify()); err != nil || len(program.Inst) > maxPatternInstructionCount {
		return nil, fmt.Errorf("%w: its repetitions expand to more than %d instructions", ErrInvalidPattern, maxPatternInstructionCount)
	}
	compiled, err := regexp.Compile("^(?:" + parsed.String() + ")$")
	if err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrInvalidPattern, err.Error())
	}
	return compiled, nil
}

func checkGrowth(subject string, addedBytes, freeBytes int) error {
	if addedBytes > freeBytes {
		return fmt.Errorf("%w: the %s needs %d bytes, and %d are available", ErrLimitExceeded, subject, addedBytes, freeBytes)
	}
	return nil
}
