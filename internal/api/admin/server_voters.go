package admin

import (
	"fmt"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// getVoterReadiness is getReadiness for a disruption budget: until it succeeds, stopping
// another node can cost a partition its quorum.
func (s *server) getVoterReadiness(request *http.Request) (probeResult, error) {
	result, err := s.getReadiness(request)
	if err != nil {
		return result, err
	}
	laggingCount, err := sched.Await(request.Context(), s.Loop, s.voters.CountLaggingVoters)
	if laggingCount > 0 {
		err = fmt.Errorf("%d voters of node %q are recovering, catching up, being replaced or without a leader: %w", laggingCount, s.Name, errcode.ErrUnavailable)
	}
	return result, err
}
