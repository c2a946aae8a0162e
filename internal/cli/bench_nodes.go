package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// listBrokerAddresses bypasses the client's metadata cache.
func listBrokerAddresses(ctx context.Context, client *kgo.Client) ([]string, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{} // nil would select all topics
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return nil, err
	}
	addresses := make([]string, len(response.Brokers))
	for index, broker := range response.Brokers {
		addresses[index] = net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))
	}
	return addresses, nil
}

// newBrokerLister shows only which brokers exist, since Kafka metadata has no states.
func newBrokerLister(client *kgo.Client) bench.NodeLister {
	return func(ctx context.Context) (map[string]string, error) {
		addresses, err := listBrokerAddresses(ctx, client)
		states := map[string]string{}
		for _, address := range addresses {
			states[address] = ""
		}
		return states, err
	}
}

func newMemberLister(client *admin.Client) bench.NodeLister {
	return func(ctx context.Context) (map[string]string, error) {
		status, err := client.GetCluster(ctx)
		if err == nil && status.IsEstimate() {
			err = errors.New("no controller leader is reachable")
		}
		states := map[string]string{}
		for _, node := range status.Nodes {
			name := fmt.Sprintf("%s (%d)", node.Name, node.NodeID)
			if states[name] = node.State; !node.IsLive {
				states[name] = "down"
			}
		}
		return states, err
	}
}
