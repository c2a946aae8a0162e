package clientprofile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentifyRecognizesLibraryUnderReplacedName(t *testing.T) {
	for software, expected := range map[Software]string{
		{}:                               "unnamed",
		{ClientID: "rdkafka"}:            "unnamed",
		{Name: "kgo", Version: "1.22.3"}: "franz-go",
		{Name: "billing", Version: "1", ClientID: "kgo"}:                            "franz-go",
		{Name: "apache-kafka-java", ClientID: "rdkafka"}:                            "java",
		{Name: "confluent-kafka-python"}:                                            "librdkafka",
		{Name: "karafka", Version: "v2.4.0-rdkafka-ruby-v0.17.0-librdkafka-v2.4.0"}: "librdkafka",
		{Name: "billing", Version: "1", ClientID: "rdkafka"}:                        "librdkafka",
		{Name: "ClickHouse", Version: "v25.3.1.1", ClientID: "clickhouse-1"}:        "unknown",
	} {
		require.Equal(t, expected, Identify(software).Name, "%+v", software)
	}
}

func TestProduceVersionIdentifiesOnlyUnknownSoftware(t *testing.T) {
	renamed := Identify(Software{Name: "ClickHouse"})
	require.Equal(t, "librdkafka", renamed.IdentifyProducer(10).Name)
	require.Equal(t, "unknown", renamed.IdentifyProducer(11).Name)
	require.Equal(t, "java", Identify(Software{Name: "apache-kafka-java"}).IdentifyProducer(10).Name)
	require.Equal(t, "unnamed", Identify(Software{}).IdentifyProducer(7).Name)
}

func TestFetchPolicyFollowsSoftwareAndVersion(t *testing.T) {
	for name, expected := range map[string]map[int16]FetchPolicy{
		"":                  {10: FetchRefused, 11: FetchForwarded, 12: FetchRedirected, 16: FetchRefused},
		"sarama":            {11: FetchForwarded, 15: FetchRedirected},
		"apache-kafka-java": {12: FetchRefused, 16: FetchRefused},
		"kgo":               {15: FetchRefused, 16: FetchRefreshed},
	} {
		for version, policy := range expected {
			require.Equal(t, policy, Identify(Software{Name: name}).SelectFetchPolicy(version), "software %q, version %d", name, version)
		}
	}
}

func TestClientIDIdentifiesKafkaPythonWithoutAPIVersions(t *testing.T) {
	request := Produce{Version: 7, Acks: -1}
	python, other := GetDefault().IdentifyClientID([]byte("kafka-python-producer-1")), GetDefault().IdentifyClientID([]byte("kafkajs"))
	require.True(t, python.PausesWhenThrottled)
	require.False(t, python.SelectProducePolicy(request).MayOmitRetry)
	require.False(t, other.PausesWhenThrottled)
	require.True(t, other.SelectProducePolicy(request).MayOmitRetry)
}
