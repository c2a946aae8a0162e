package main

import (
	"context"
	"net/http/httptrace"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const (
	scrapeTimeout     = 10 * time.Second
	scrapeConcurrency = 32
	statusTimeout     = time.Minute
)

// sample is the metrics of one node.
type sample struct {
	requestedAt time.Time
	values      map[string]float64
}

// getUpdateTime returns when the node's view last advanced, on the clock of this machine.
// It is too early by the time that the request took to reach the node's event loop.
func (s sample) getUpdateTime() time.Time {
	return s.requestedAt.Add(-time.Duration(s.values["churnlog_metadata_age_seconds"] * float64(time.Second)))
}

// connectToCluster returns a client, which the caller must close, and the current members.
func connectToCluster(ctx context.Context) (*admin.Client, []admin.Node, error) {
	credentials, err := loadCredentials()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	client := admin.NewClient(admin.ClientConfig{Addresses: strings.Split(os.Getenv("CHURNLOG_ADMIN"), ","), Credentials: credentials})
	cluster, err := client.GetCluster(ctx)
	if err != nil {
		client.Close()
		return nil, nil, err
	}
	return client, cluster.Nodes, nil
}

// scrapeNodes returns a sample for the name of each node that answers.
func scrapeNodes(ctx context.Context, client *admin.Client, nodes []admin.Node) map[string]sample {
	var mutex sync.Mutex
	var scrapes errgroup.Group
	scrapes.SetLimit(scrapeConcurrency)
	samples := map[string]sample{}
	for _, node := range nodes {
		scrapes.Go(func() error {
			if scraped, err := scrapeNode(ctx, client, node.AdminAddress); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[node.Name] = scraped
			}
			return nil
		})
	}
	_ = scrapes.Wait() // no scrape returns an error
	return samples
}

func scrapeNode(ctx context.Context, client *admin.Client, address string) (sample, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var requestedAt atomic.Pointer[time.Time]
	recordTime := func() { requestedAt.Store(new(time.Now())) }
	recordTime()
	values, err := client.GetMetrics(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: recordTime}), address)
	return sample{requestedAt: *requestedAt.Load(), values: values}, err
}
