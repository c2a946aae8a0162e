package handover

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormerBrokerIsListedUntilItExpiresOrIsReplaced(t *testing.T) {
	staying, departed := Broker{NodeID: 1, Host: "a"}, Broker{NodeID: 2, Host: "b"}
	var brokers FormerBrokers
	brokers.RecordAdvertised([]Broker{staying, departed}, startTime)
	require.Equal(t, []Broker{staying, departed}, brokers.AppendFormer([]Broker{staying}, startTime))
	for range 2 {
		brokers.RecordAdvertised([]Broker{staying}, startTime)
	}
	require.Equal(t, []Broker{staying, departed}, brokers.AppendFormer([]Broker{staying}, startTime.Add(formerBrokerRetention)))
	require.Equal(t, []Broker{staying}, brokers.AppendFormer([]Broker{staying}, startTime.Add(formerBrokerRetention+1)))
	for _, successor := range []Broker{{NodeID: 2, Host: "c"}, {NodeID: 3, Host: "b"}} {
		require.Equal(t, []Broker{staying, successor}, brokers.AppendFormer([]Broker{staying, successor}, startTime))
	}
}

func TestRedirectionGivesTheDepartingIDAStayingAddress(t *testing.T) {
	first, second, departing := Broker{NodeID: 1, Host: "a"}, Broker{NodeID: 2, Host: "b"}, Broker{NodeID: 3, Host: "c"}
	redirection, now := &Redirection{BrokerID: 3, StartTime: startTime, Staying: []Broker{first, second}}, startTime.Add(redirectionDelay)
	require.Equal(t, []Broker{second, first, {NodeID: 3, Host: "a"}}, redirection.AppendBrokers([]Broker{second}, 0, now))
	require.Equal(t, []Broker{second, first, {NodeID: 3, Host: "b"}}, redirection.AppendBrokers([]Broker{second}, 1, now))
	require.Equal(t, []Broker{second}, redirection.AppendBrokers([]Broker{second}, 0, now.Add(-1)))
	require.Equal(t, []Broker{departing}, redirection.AppendBrokers([]Broker{departing}, 0, now), "the node leads again")
}
