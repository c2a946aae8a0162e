package raft

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	scenarioNodeCount = 7
)

// TestScenarios runs the files in testdata. testdata/README.md lists their commands.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		s := &scenario{cluster: newCluster(t, 1, scenarioNodeCount), t: t, backups: map[*node]State{}}
		s.route = s.routeMessage
		s.recordEvent = func(n *node, format string, arguments ...any) {
			fmt.Fprintf(&s.output, "%s %s\n", formatMember(n.member), fmt.Sprintf(format, arguments...))
		}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			require.Equal(t, "script", data.Cmd)
			s.output.Reset()
			for line := range strings.Lines(data.Input) {
				words := strings.Fields(line)
				s.runCommand(words[0], words[1:])
			}
			return s.output.String()
		})
	})
}

type scenario struct {
	*cluster
	t      *testing.T
	output strings.Builder

	rules        []messageRule
	heldMessages []*Message
	backups      map[*node]State
	checkpoint   Checkpoint
}

// messageRule routes the messages that match pattern.
type messageRule struct {
	pattern messagePattern
	route   func(*Message)
}

// messagePattern is the sending nodes, the receiving nodes, and any number of kinds.
type messagePattern []string

func (p messagePattern) isMatch(message *Message) bool {
	return isListed(p[0], message.From.NodeID) && isListed(p[1], message.To.NodeID) &&
		(len(p) == 2 || slices.Contains(p[2:], messageKindNames[message.Kind]))
}

// isListed reports whether letters, such as "ABC" or "*", names nodeID.
func isListed(letters string, nodeID identity.NodeID) bool {
	return letters == "*" || strings.Contains(letters, formatNode(nodeID))
}

func (s *scenario) parseNodes(letters string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !isListed(letters, n.id) })
}

func (s *scenario) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s.t, err)
	return duration
}

func (s *scenario) routeMessage(message *Message) {
	for _, rule := range slices.Backward(s.rules) {
		if rule.pattern.isMatch(message) {
			rule.route(message)
			return
		}
	}
	s.deliver(message)
}

func (s *scenario) deliver(message *Message) { s.deliverAfter(time.Millisecond, message) }

func (s *scenario) runCommand(name string, arguments []string) {
	switch name {
	case "create":
		s.createGroup(len(arguments[0]))
		s.waitUntilIdle()
		s.output.Reset()
	case "run":
		s.RunFor(s.parseDuration(arguments[0]))
	case "stabilize":
		s.waitUntilIdle()
	case "status":
		s.output.WriteString(s.String())
	case "allow", "drop", "hold", "delay", "trace":
		s.addRule(name, arguments)
	case "release":
		s.releaseMessages(arguments)
	case "move", "abort":
		s.changeMove(name, arguments)
	default:
		for _, n := range s.parseNodes(arguments[0]) {
			s.runNodeCommand(n, name, arguments[1:])
		}
	}
}

func (s *scenario) addRule(name string, pattern messagePattern) {
	route := map[string]func(*Message){
		"allow": s.deliver,
		"drop":  func(*Message) {},
		"hold":  func(message *Message) { s.heldMessages = append(s.heldMessages, message) },
		"delay": func(message *Message) {
			s.deliverAfter(2*time.Second+time.Duration(s.random.Int64N(int64(3*time.Second))), message)
		},
		"trace": func(message *Message) {
			s.output.WriteString(formatMessage(message))
			s.deliver(message)
		},
	}[name]
	s.rules = append(s.rules, messageRule{pattern, route})
}

func (s *scenario) releaseMessages(pattern messagePattern) {
	require.True(s.t, slices.ContainsFunc(s.heldMessages, pattern.isMatch), "no held message matches %v", pattern)
	for _, message := range s.heldMessages {
		if pattern.isMatch(message) {
			s.deliver(message)
		}
	}
	s.heldMessages = slices.DeleteFunc(s.heldMessages, pattern.isMatch)
}

func (s *scenario) changeMove(name string, changes []string) {
	if name == "abort" {
		s.move.IsAborting = true
	} else {
		s.move = Move{Version: s.move.Version + 1}
	}
	for _, change := range changes {
		if n := s.parseNodes(change)[0]; change[0] == '+' {
			s.move.Add = s.issueMember(n)
			n.createReplica(s.move.Add)
		} else {
			s.move.Remove = n.member
		}
	}
	for _, n := range s.listRunningReplicas() {
		n.updateMove()
	}
}

func (s *scenario) runNodeCommand(n *node, name string, arguments []string) {
	isAccepted := true
	switch name {
	case "propose":
		for _, command := range arguments {
			isAccepted = n.propose([]byte(command))
		}
	case "read":
		isAccepted = n.startRead()
	case "transfer":
		isAccepted = n.transferLeadership(s.parseNodes(arguments[0])[0])
	case "suspect":
		n.group.SuspectLeader(s.Now())
	case "campaign":
		n.group.Campaign(s.Now())
	case "trust-disk":
		n.group.TrustDisk()
		n.recoveryFloor = 0 // the flag clears without a recovery entry
	case "compact":
		n.group.Compact(math.MaxUint64)
	case "capture":
		s.checkpoint = n.group.CaptureState().Checkpoint
	case "install":
		isAccepted = n.install(s.checkpoint)
	case "manual-catch-up":
		n.isCatchUpManual = true
	case "delete":
		n.deleteReplica()
	case "progress":
		for status := range n.group.Followers() {
			s.output.WriteString(formatFollower(status))
		}
	default:
		s.runFaultCommand(n, name, arguments)
	}
	if !isAccepted {
		s.recordEvent(n, "refused to %s", name)
	}
	if n.group != nil {
		n.scheduleOutput()
	}
}

func (s *scenario) runFaultCommand(n *node, name string, arguments []string) {
	switch name {
	case "cut", "connect":
		for _, peer := range s.parseNodes(arguments[0]) {
			s.setLinkCut(n, peer, name == "cut")
		}
	case "suspend-timers", "resume-timers":
		n.isPassive = name == "suspend-timers"
		n.scheduleLinkRefresh()
	case "stall-disk", "resume-disk":
		n.isDiskStalled = name == "stall-disk"
		if n.group != nil {
			n.syncWrites(math.MaxUint64)
		}
	case "sync-write":
		sequence := n.unsyncedWrites[0].Sequence
		n.storeFirstWrite()
		n.group.AcknowledgeWrite(sequence, s.Now())
	case "stop":
		n.stop()
	case "power-off", "shut-down":
		n.stop()
		n.loseProof(name == "shut-down")
	case "start":
		n.start()
	case "switch-copy":
		n.stop()
		n.switchCopy()
		n.start()
	case "back-up":
		s.backups[n] = n.disk
	case "roll-back":
		n.stop()
		n.restoreDisk(s.backups[n])
		n.start()
	default:
		s.t.Fatalf("unknown command %q", name)
	}
}
