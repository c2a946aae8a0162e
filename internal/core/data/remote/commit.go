package remote

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// CommitTimeout bounds the commit of uploads.
const CommitTimeout = 10 * time.Second

var errPolicyChanged = errcode.New("upload_outdated", "the store or the generation has changed, or uploads were paused")

// Origin is what an upload depends on, besides its segment.
type Origin struct {
	ClusterID identity.ClusterID   `cbor:"1,keyasint"`
	Location  objectstore.Location `cbor:"2,keyasint"`
	// Generation is that of the replica whose file was read. A disaster recovery can give its offsets to other records.
	Generation raft.Generation `cbor:"3,keyasint"`
}

// Commit asks the leader of a partition to propose uploads, which a former leader may have started.
type Commit struct {
	Origin Origin `cbor:"1,keyasint"`
	// Command is a result of partition.EncodeUploads.
	Command []byte `cbor:"2,keyasint"`
}

func (s *Service) getOrigin(status *replica.Status) Origin {
	return Origin{ClusterID: s.clusterID, Location: s.check.store.Location, Generation: status.Term.GetGeneration()}
}

func (s *Service) mayUpload(groupID identity.GroupID) bool {
	policy, isEnabled := s.config.GetPolicy(groupID)
	return isEnabled && !policy.IsPaused
}

// ProposeCommit serves Config.SendCommit. It applies this node's policy, because the sender may have been paused or isolated for any time.
func (s *Service) ProposeCommit(groupID identity.GroupID, commit Commit, done func(error)) {
	switch status, _ := s.config.Replicas.GetStatus(groupID); {
	case !status.IsServing:
		done(fmt.Errorf("commit uploads of group %d: %w", groupID, errcode.ErrNotLeader))
	case s.check == nil || commit.Origin != s.getOrigin(&status) || !s.mayUpload(groupID):
		done(errPolicyChanged)
	default:
		proposal := &replica.Proposal{GroupID: groupID, Command: commit.Command, IgnoresDiskLimit: true}
		s.config.Replicas.Propose([]*replica.Proposal{proposal}, CommitTimeout, func() {
			if proposal.Err != nil {
				done(proposal.Err)
			} else {
				done(proposal.Result.Err)
			}
		})
	}
}
