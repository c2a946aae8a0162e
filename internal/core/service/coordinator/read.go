package coordinator

import "fmt"

// errJoinSuperseded makes the caller repeat a Join whose generation ended before it was answered.
var errJoinSuperseded = fmt.Errorf("the next rebalance has started: %w", ErrPending)

// Read returns the response to request that the current state implies, and changes
// nothing. A Join or Sync is assumed to be applied. The response is valid until the next command.
func (m *Machine) Read(request *Request) (Response, error) {
	switch g, exists := m.getGroup(request.Group); {
	case request.ConsumerHeartbeat != nil, g.hasConsumers() && (request.Heartbeat != nil || request.Join != nil || request.Sync != nil):
		return g.readConsumerResult(request)
	case request.Heartbeat != nil:
		return Response{}, g.checkHeartbeat(request.Sender)
	case request.Join != nil:
		return g.readJoinResult(request.Sender)
	case request.Sync != nil:
		return g.readSyncResult(request.Sender, request.Sync)
	case request.FetchOffsets != nil:
		return Response{Offsets: g.selectOffsets(request.FetchOffsets), UnstableIDs: g.listUnstable(request.FetchOffsets)}, nil
	case request.List != nil:
		return Response{Groups: m.summarizeGroups()}, nil
	case request.Describe == nil:
		return Response{}, errUnknownOperation
	case !exists:
		return Response{}, fmt.Errorf("%w: %q", ErrGroupNotFound, request.Group)
	case request.Describe.SelectsConsumers:
		return Response{Group: g.summarize(), Consumers: g.Consumers}, nil
	default:
		return Response{Group: g.summarize(), Members: g.describeMembers()}, nil
	}
}

func (m *Machine) summarizeGroups() []Summary {
	summaries := make([]Summary, 0, m.groups.Len())
	for g := range m.visitGroups {
		summaries = append(summaries, g.summarize())
	}
	return summaries
}

func (g *group) readJoinResult(sender Sender) (Response, error) {
	switch m, err := g.identifyMember(sender); {
	case err != nil:
		return Response{}, err
	case m.HasJoined:
		return Response{}, ErrPending
	case g.State == StateJoining:
		return Response{}, errJoinSuperseded
	case m.ID == g.LeaderID:
		return Response{Group: g.summarize(), Members: g.describeMembers()}, nil
	default:
		return Response{Group: g.summarize()}, nil
	}
}

func (g *group) readSyncResult(sender Sender, sync *Sync) (Response, error) {
	if err := g.checkSync(sender, sync); err != nil {
		return Response{}, err
	}
	if g.State == StateSyncing {
		return Response{}, ErrPending
	}
	return Response{Group: g.summarize(), Assignment: g.findMember(sender.MemberID).Assignment}, nil
}
