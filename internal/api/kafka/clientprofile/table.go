package clientprofile

import (
	"bytes"
	"slices"
	"strings"
)

// AppendSoftware is the software name with which `churnlog append` asks for a topic's batch limit.
const AppendSoftware = "churnlog-append"

// Software is how a client describes itself in an ApiVersions request. Name and Version are empty below version 3.
type Software struct {
	Name, Version, ClientID string
}

// row matches a client that satisfies any of its conditions.
type row struct {
	names        []string
	namePrefixes []string
	// The remaining conditions recognize a library whose name an application or a binding has
	// replaced. They apply only if no row has the name.
	versionSubstring string
	defaultClientID  string
	// produceVersions are the highest versions of the library's releases that send a software name.
	produceVersions []int16

	profile Profile
}

var table = []row{
	{
		names: []string{"kgo"}, defaultClientID: "kgo",
		profile: Profile{
			Name: "franz-go", RetriesAfterDisconnect: true, RoutesWithoutTopicList: true, FollowsAddressChange: true,
			ReconnectsAfterFetchHint: true, LooksUpOnOtherConnection: true, FailsAfterCoordinatorExit: true,
			LingersBeforeRetry: true, AbortsRequestsToOmittedBroker: true,
		},
	},
	{
		names:   []string{"apache-kafka-java"},
		profile: Profile{Name: "java", RetriesAfterDisconnect: true, RoutesWithoutTopicList: true, FailsCommitsAfterRedirection: true, LeavesFailedFollower: true},
	},
	{
		names: []string{"librdkafka"}, namePrefixes: []string{"confluent-kafka-"},
		versionSubstring: "rdkafka", defaultClientID: "rdkafka", produceVersions: []int16{7, 10},
		profile: Profile{
			Name: "librdkafka", RetriesAfterDisconnect: true, RoutesWithoutTopicList: true, KeepsController: true,
			LosesLeadersWithBroker: true, FollowsHintOnSuccess: true, BumpsEpochAfterSequenceError: true, AwaitsOmittedCoordinator: true,
			LeavesFailedFollower: true,
		},
	},
	{
		names:   []string{"sarama"},
		profile: Profile{Name: "sarama", RetriesAfterDisconnect: true, AwaitsAllPolls: true, FollowsPreferredReplica: true},
	},
	{
		names:   []string{"kafka-python"},
		profile: Profile{Name: "kafka-python", RetriesAfterDisconnect: true, PausesWhenThrottled: true},
	},
	{
		names:   []string{AppendSoftware},
		profile: Profile{Name: AppendSoftware, RetriesAfterDisconnect: true, AcceptsStaleSettings: true},
	},
}

var (
	// unknown is a client with a software name that the table lacks.
	unknown = Profile{Name: "unknown", RetriesAfterDisconnect: true}
	// unnamed is kafka-go, kafkajs, or sarama with a protocol version below 2.4.
	unnamed = Profile{Name: "unnamed", FailsSendsWithBroker: true, FollowsPreferredReplica: true}
	// unnegotiated is kafka-python or kafkajs, which send ApiVersions only on their first connection.
	unnegotiated = Profile{Name: "unnegotiated", FollowsPreferredReplica: true}
	// unnegotiatedPython is kafka-python with its default client ID. Before 2.1 it ignores a throttle time.
	unnegotiatedPython = Profile{Name: "unnegotiated kafka-python", FollowsPreferredReplica: true, PausesWhenThrottled: true}
)

// GetDefault returns the profile of a connection that has sent no ApiVersions request.
func GetDefault() *Profile { return &unnegotiated }

// Identify returns the profile of a client that has sent an ApiVersions request.
func Identify(software Software) *Profile {
	if software.Name == "" {
		return &unnamed
	}
	hasName := func(r row) bool {
		return slices.Contains(r.names, software.Name) ||
			slices.ContainsFunc(r.namePrefixes, func(prefix string) bool { return strings.HasPrefix(software.Name, prefix) })
	}
	if profile := findProfile(hasName); profile != &unknown {
		return profile
	}
	return findProfile(func(r row) bool {
		return r.versionSubstring != "" && strings.Contains(strings.ToLower(software.Version), r.versionSubstring) ||
			r.defaultClientID != "" && software.ClientID == r.defaultClientID
	})
}

// IdentifyClientID returns the profile of a client that had profile p before it sent a request with clientID.
func (p *Profile) IdentifyClientID(clientID []byte) *Profile {
	if p == &unnegotiated && bytes.HasPrefix(clientID, []byte("kafka-python-")) {
		return &unnegotiatedPython
	}
	return p
}

// IdentifyProducer returns the profile of a client that had profile p before it sent a Produce request of version.
func (p *Profile) IdentifyProducer(version int16) *Profile {
	if p != &unknown {
		return p
	}
	return findProfile(func(r row) bool { return slices.Contains(r.produceVersions, version) })
}

func findProfile(matches func(row) bool) *Profile {
	if index := slices.IndexFunc(table, matches); index >= 0 {
		return &table[index].profile
	}
	return &unknown
}
