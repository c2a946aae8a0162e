package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// stepTimeout turns a hang of the cluster or a client into an error.
const stepTimeout = 2 * time.Minute

// Result is the outcome of a run for one client.
type Result struct {
	Scenario string `json:"scenario"`
	Client   string `json:"client"`
	Version  string `json:"version"`

	AcknowledgementDelays Delays      `json:"acknowledgement_delays"`
	DeliveryDelays        Delays      `json:"delivery_delays"`
	ZoneTraffic           ZoneTraffic `json:"zone_traffic,omitzero"`
	// Violations are the findings that the scenario forbids.
	Violations      []Finding `json:"violations"`
	AllowedFindings []Finding `json:"allowed_findings"`
}

type run struct {
	*testbed
	scenario  Scenario
	workloads []*workload
}

// RunScenario starts a cluster and all clients, and returns one Result per client. A
// client that stops making progress is an error.
func RunScenario(ctx context.Context, scenario Scenario, config Config) (results []Result, err error) {
	testbed, err := startTestbed(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, testbed.close()) }()
	ctx, stopDrivers := context.WithCancel(ctx)
	defer stopDrivers()

	r := &run{testbed: testbed, scenario: scenario}
	if err := r.startWorkloads(ctx); err != nil {
		return nil, err
	}
	samplingContext, stopSampling := context.WithCancel(ctx)
	defer stopSampling()
	sampledTraffic := make(chan ZoneTraffic, 1)
	testbed.drivers.Go(func() { sampledTraffic <- testbed.measureZoneTraffic(samplingContext) })
	for index, startTime := 0, time.Now(); index < config.NodeCount || time.Since(startTime) < config.MinDuration; index++ {
		if !wakeup.Sleep(ctx, config.Pause) {
			return nil, ctx.Err()
		}
		if err := r.runStep(ctx, index%config.NodeCount); err != nil {
			return nil, err
		}
	}
	r.logStep("check the results")
	stopSampling()
	zoneTraffic := <-sampledTraffic
	results = make([]Result, len(r.workloads))
	return results, r.forEachWorkload(ctx, func(ctx context.Context, index int) (err error) {
		results[index], err = r.collectResult(ctx, r.workloads[index])
		results[index].ZoneTraffic = zoneTraffic
		return err
	})
}

func (r *run) startWorkloads(ctx context.Context) error {
	r.logStep("start the clients")
	for _, client := range r.config.Clients {
		started, err := r.startWorkload(ctx, client)
		if err != nil {
			return err
		}
		r.workloads = append(r.workloads, started)
	}
	return r.forEachWorkload(ctx, func(ctx context.Context, index int) error { return r.workloads[index].endWarmUp(ctx) })
}

func (r *run) runStep(ctx context.Context, nodeIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := r.scenario.changeNode(r, ctx, r.cluster.Nodes[nodeIndex]); err != nil {
		return err
	}
	if _, err := r.admin.WaitForCondition(ctx, admin.Balanced); err != nil {
		return err
	}
	return r.waitForProgress(ctx)
}

func (r *run) waitForProgress(ctx context.Context) error {
	return r.forEachWorkload(ctx, func(ctx context.Context, index int) error { return r.workloads[index].waitForProgress(ctx) })
}

func (r *run) collectResult(ctx context.Context, w *workload) (Result, error) {
	version, err := w.getVersion(ctx)
	if err != nil {
		return Result{}, err
	}
	h, err := w.collectHistory(ctx)
	if err != nil {
		return Result{}, err
	}
	result := Result{
		Scenario: r.scenario.Name, Client: w.client.Name, Version: version,
		AcknowledgementDelays: h.summarizeDelays(h.iterateAcknowledgements()),
		DeliveryDelays:        h.summarizeDelays(filterEvents(consumed, h.consumerEvents...)),
	}
	for _, finding := range h.findAnomalies() {
		if r.scenario.allowsAnomaly(finding.Anomaly, w.client) {
			result.AllowedFindings = append(result.AllowedFindings, finding)
		} else {
			result.Violations = append(result.Violations, finding)
		}
	}
	return result, nil
}

// forEachWorkload calls operation concurrently for all workloads, with stepTimeout.
func (r *run) forEachWorkload(ctx context.Context, operation func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	errs := make([]error, len(r.workloads))
	var operations sync.WaitGroup
	for index, w := range r.workloads {
		operations.Go(func() {
			if err := operation(ctx, index); err != nil {
				errs[index] = fmt.Errorf("%s: %w", w.client.Name, err)
			}
		})
	}
	operations.Wait()
	return errors.Join(errs...)
}

func (r *run) logStep(format string, arguments ...any) {
	fmt.Fprintf(r.config.Progress, "%s %s: %s\n", time.Now().Format(TimeLayout), r.scenario.Name, fmt.Sprintf(format, arguments...))
}
