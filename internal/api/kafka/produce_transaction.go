package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// transactionalProduce is the part of a Produce request that has a transactional ID. The reader
// registers its partitions before it proposes, which keeps pipelined requests in order.
type transactionalProduce struct {
	id string
	// valid has the transactional batches that have passed validation, and have no command yet.
	valid []validBatch
}

type validBatch struct {
	index  int // in produce.batches
	digest recordbatch.Digest
}

// checkTransactionalID returns the refusal that applies to all batches.
func (p *produce) checkTransactionalID() refusal {
	c := p.connection
	if p.call.authorizePermission(access.WriteTransactionalID, p.transaction.id).code != 0 {
		c.confirmRules(c.reader, p.call)
		if denied := p.call.authorizePermission(access.WriteTransactionalID, p.transaction.id); denied.code != 0 {
			return denied
		}
	}
	var err error
	if transaction.CheckSupport(c.server.config.Cluster.GetView()) != nil {
		c.reader.Offload(func() { err = c.checkTransactionSupport() })
	}
	return translateRegistrationError(err)
}

// registrationErrorCodes has NOT_ENOUGH_REPLICAS for a wait. Every client retries it, and assumes that nothing was appended.
var registrationErrorCodes = append(listTransactionErrorCodes(false, kerr.NotEnoughReplicas), errorMapping{errcode.ErrInvalidArgument, kerr.InvalidRequest})

// translateRegistrationError uses NOT_LEADER_OR_FOLLOWER if the coordinator has not answered. This
// node may be isolated, and the Java client stays with it unless the error makes it refresh its metadata.
func translateRegistrationError(err error) refusal {
	return translateError(err, registrationErrorCodes, kerr.NotLeaderForPartition)
}

// encodeTransactionalCommands gives each element of p.transaction.valid a command or a refusal.
func (p *produce) encodeTransactionalCommands(view *metadata.View, targets []target) {
	var begun participant.Transaction
	var refused refusal
	if len(p.transaction.valid) > 0 && p.response.Version >= minImplicitProduceVersion {
		begun, refused = p.registerPartitions(targets)
	}
	now := p.connection.server.config.GetCommandTime()
	for _, valid := range p.transaction.valid {
		batch, t := &p.batches[valid.index], &targets[valid.index]
		switch sent := batch.baseSequence; {
		case refused.code != 0:
			batch.result.ErrorCode, batch.result.ErrorMessage = refused.code, refused.message
		case begun.Number != 0 && (sent.producerID != begun.ProducerID || sent.epoch != begun.Epoch):
			batch.result.ErrorCode, batch.result.ErrorMessage = kerr.InvalidProducerEpoch.Code, new("another batch of the request has another producer ID or a higher epoch")
		default:
			batch.proposal.Command = partition.EncodeTransactionalAppend(t.batch, begun, findOrigin(view, t, sent.producerID), valid.digest, now)
		}
	}
}

// registerPartitions asks the coordinator only about the first batch of a transaction for a partition. It uses the highest epoch of the request.
func (p *produce) registerPartitions(targets []target) (begun participant.Transaction, refused refusal) {
	c, producer := p.connection, registry.Producer{Epoch: noValue}
	partitionIDs := make([]identity.GroupID, len(p.transaction.valid))
	for position, valid := range p.transaction.valid {
		if sent := p.batches[valid.index].baseSequence; sent.epoch > producer.Epoch {
			producer = registry.Producer{ID: sent.producerID, Epoch: sent.epoch}
		}
		partitionIDs[position] = targets[valid.index].groupID
	}
	producerCall := c.newTransactionCall(p.call, p.transaction.id, producer, p.isAbandoned)
	begun, isKnown := producerCall.FindRegistration(partitionIDs)
	var err error
	if !isKnown {
		c.reader.Offload(func() {
			begun, err = sched.Await(c.closeContext, c.server.core.loop, func(done func(participant.Transaction, error)) {
				c.server.config.Transactions.RegisterPartitions(producerCall, partitionIDs, done)
			})
		})
	}
	refused = translateRegistrationError(err)
	if refused.code == kerr.NotLeaderForPartition.Code && !c.server.config.Cluster.HasControllerContact() {
		c.stopReading() // each pipelined request would wait for the coordinator again
	}
	return begun, refused
}
