package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// refusal is a Kafka error code and an optional message. The zero value is success.
type refusal struct {
	code    int16
	message *string
}

func newRefusal(kind *kerr.Error, format string, arguments ...any) refusal {
	return refusal{code: kind.Code, message: new(fmt.Sprintf(format, arguments...))}
}

var duplicateResourceRefusal = newRefusal(kerr.InvalidRequest, "the request names the topic or broker more than once")

type errorMapping struct {
	sentinel error
	kind     *kerr.Error
}

var (
	batchErrorCodes = []errorMapping{
		{recordbatch.ErrCorrupt, kerr.CorruptMessage},
		{recordbatch.ErrUnsupportedMagic, kerr.UnsupportedForMessageFormat},
		{recordbatch.ErrUnsupportedCompression, kerr.UnsupportedCompressionType},
		{recordbatch.ErrTooLarge, kerr.MessageTooLarge},
	}
	appendErrorCodes = []errorMapping{
		{partition.ErrOutOfOrderSequence, kerr.OutOfOrderSequenceNumber},
		{partition.ErrUnconfirmedSequence, kerr.NotEnoughReplicas}, // every client retries it, and assumes that nothing was appended
		{partition.ErrSequenceConflict, kerr.NotEnoughReplicas},
		{partition.ErrStaleProducerEpoch, kerr.InvalidProducerEpoch},
		{participant.ErrFenced, kerr.InvalidProducerEpoch},
		{participant.ErrNotOpen, kerr.InvalidTxnState},
		{participant.ErrTooManyOpen, kerr.NotEnoughReplicas},
		{partition.ErrSealed, kerr.NotLeaderForPartition}, // the name may belong to a new topic
	}
	// controllerErrorCodes has only errors that a repetition of the request would get too.
	controllerErrorCodes = []errorMapping{
		{placement.ErrMemoryLimit, kerr.PolicyViolation},
		{metadata.ErrTopicExists, kerr.TopicAlreadyExists},
		{metadata.ErrTopicNotFound, kerr.UnknownTopicOrPartition},
		{metadata.ErrInvalidTopicName, kerr.InvalidTopicException},
		{metadata.ErrInvalidPartitionCount, kerr.InvalidPartitions},
		{metadata.ErrInvalidReplicaCount, kerr.InvalidReplicationFactor},
		{metadata.ErrInvalidTopicSettings, kerr.InvalidConfig},
		{metadata.ErrInvalidAssignment, kerr.InvalidReplicaAssignment},
		{account.ErrInvalidCredential, kerr.UnacceptableCredential},
		{metadata.ErrInvalidUserName, kerr.UnacceptableCredential},
		{metadata.ErrPrivilegedUser, kerr.ClusterAuthorizationFailed},
		{metadata.ErrTooManyUsers, kerr.PolicyViolation},
		{acl.ErrInvalidRule, kerr.InvalidRequest},
		{metadata.ErrUserNotFound, kerr.InvalidRequest},
		{quota.ErrInvalidRule, kerr.InvalidRequest},
		{metadata.ErrTooManyQuotas, kerr.PolicyViolation},
		{metadata.ErrTooManyACLs, kerr.PolicyViolation},
		{errcode.ErrInvalidArgument, kerr.InvalidRequest},
	}
)

// translateError returns the refusal of the first mapping that err matches. The message
// is truncated, because it may quote a request.
func translateError(err error, mappings []errorMapping, defaultKind *kerr.Error) refusal {
	if err == nil {
		return refusal{}
	}
	kind := defaultKind
	for _, mapping := range mappings {
		if errors.Is(err, mapping.sentinel) {
			kind = mapping.kind
			break
		}
	}
	return newRefusal(kind, "%.400s", err.Error())
}

func translateControllerError(err error) refusal {
	if errors.Is(err, errExiting) || errors.Is(err, context.Canceled) { // Shutdown cancels requests
		return exitRefusal
	}
	return translateError(err, controllerErrorCodes, kerr.RequestTimedOut)
}
