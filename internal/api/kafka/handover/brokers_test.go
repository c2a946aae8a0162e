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
