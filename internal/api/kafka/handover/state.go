// Package handover holds the state with which a node moves the client of one Kafka connection to other
// nodes. It performs no I/O and reads no clock. docs/architecture.md describes the protocol.
package handover

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
)

const (
	// IdleTime is how long after its last request a client counts as moved. It
	// exceeds the 500 ms for which most clients long-poll by default.
	IdleTime = 750 * time.Millisecond
	// MaxRefreshInterval covers the metadata timer of kafka-go. By default other clients
	// refresh every 5 minutes, so a longer wait would move few of them.
	MaxRefreshInterval = 6250 * time.Millisecond
)

// State is the handover state of one connection. The zero value is that of a new connection.
// Its methods, except RecordProduce, are safe for concurrent use.
type State struct {
	// Producer and Poller belong to the connection's loop.
	Producer Producer
	Poller   Poller
	// Member belongs to the connection's writer, which may be offloaded.
	Member Member
	// Listing belongs to the writer too.
	Listing Listing

	profile       atomic.Pointer[clientprofile.Profile]
	exitUnixNanos atomic.Int64
	changesTopics atomic.Bool
}

// GetProfile returns the behavior of the client.
func (s *State) GetProfile() *clientprofile.Profile {
	if profile := s.profile.Load(); profile != nil {
		return profile
	}
	return clientprofile.GetDefault()
}

// RecordSoftware takes the content of an ApiVersions request.
func (s *State) RecordSoftware(software clientprofile.Software) {
	s.profile.Store(clientprofile.Identify(software))
}

// RecordClientID takes the client ID of a Produce request.
func (s *State) RecordClientID(clientID []byte) {
	if previous := s.GetProfile(); previous.IdentifyClientID(clientID) != previous {
		s.profile.Store(previous.IdentifyClientID(clientID))
	}
}

// RecordTopicChange notes a request that clients address to the controller.
func (s *State) RecordTopicChange() { s.changesTopics.Store(true) }

// HasStaleController reports whether the client would send its next topic change to this node after its removal.
func (s *State) HasStaleController() bool {
	return s.GetProfile().KeepsController && s.changesTopics.Load()
}

// DelayExit makes an exiting node wait until exitTime, within its limits, unless the connection closes.
func (s *State) DelayExit(exitTime time.Time) {
	for unixNanos := exitTime.UnixNano(); ; {
		if previous := s.exitUnixNanos.Load(); previous >= unixNanos || s.exitUnixNanos.CompareAndSwap(previous, unixNanos) {
			return
		}
	}
}

// GetExitTime returns when the client counts as moved, unless it sends another request. It is
// zero if the connection has carried no request of a producer, consumer or group member.
func (s *State) GetExitTime() time.Time {
	if unixNanos := s.exitUnixNanos.Load(); unixNanos != 0 {
		return time.Unix(0, unixNanos)
	}
	return time.Time{}
}
