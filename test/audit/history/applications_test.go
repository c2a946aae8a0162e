package history

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newValidDeliveries has two committed inputs, an aborted one, and two with an unknown outcome, of which one is committed.
func newValidDeliveries() *History {
	outputs := []Output{{0, 0, 1}, {1, 0, 2}, {0, 4, 4}}
	return &History{
		Inputs: []Input{{"copy", 1, Succeeded}, {"copy", 2, Succeeded}, {"copy", 3, Refused}, {"copy", 4, Unknown}, {"copy", 5, Unknown}, {"other", 6, Succeeded}},
		Deliveries: []Delivery{
			{Application: "copy", Reader: "tail", IsComplete: true, Outputs: slices.Clone(outputs)},
			{Application: "copy", Reader: "scan", IsComplete: true, Outputs: outputs},
		},
	}
}

func addOutput(output Output) change {
	return func(h *History) { h.Deliveries[1].Outputs = append(h.Deliveries[1].Outputs, output) }
}

func omitOutput(deliveryIndex int, inputID int64) change {
	return func(h *History) {
		delivery := &h.Deliveries[deliveryIndex]
		delivery.Outputs = slices.DeleteFunc(delivery.Outputs, func(output Output) bool { return output.InputID == inputID })
	}
}

func TestCheckReportsEachCorruptionOfAnApplicationsOutput(t *testing.T) {
	for name, test := range map[string]struct {
		expectedKinds []string
		changes       []change
	}{
		"no corruption":                   {},
		"incomplete reader":               {nil, []change{omitOutput(1, 2), func(h *History) { h.Deliveries[1].IsComplete = false }}},
		"unknown input without an output": {nil, []change{omitOutput(0, 4), omitOutput(1, 4)}},
		"second output":                   {[]string{"pipeline-duplicate"}, []change{addOutput(Output{1, 2, 1})}},
		"second output of unknown input":  {[]string{"pipeline-duplicate"}, []change{addOutput(Output{1, 2, 4})}},
		"output at another offset":        {[]string{"pipeline-duplicate", "pipeline-loss"}, []change{omitOutput(1, 2), addOutput(Output{1, 2, 2})}},
		"one offset twice":                {[]string{"repeated-offset"}, []change{addOutput(Output{0, 4, 4})}},
		"no output":                       {[]string{"pipeline-loss"}, []change{omitOutput(0, 2), omitOutput(1, 2)}},
		"output that disappears":          {[]string{"pipeline-loss"}, []change{omitOutput(1, 4)}},
		"output that a tail has skipped":  {[]string{"pipeline-loss"}, []change{omitOutput(0, 4)}},
		"output of an aborted input":      {[]string{"aborted-read"}, []change{addOutput(Output{1, 2, 3})}},
		"altered output":                  {[]string{"unknown-record"}, []change{addOutput(Output{1, 2, 0})}},
		"output of another application":   {[]string{"unknown-record"}, []change{addOutput(Output{1, 2, 6})}},
	} {
		h := newValidDeliveries()
		for _, apply := range test.changes {
			apply(h)
		}
		violations, _ := Check(h)
		require.ElementsMatch(t, test.expectedKinds, slices.Collect(maps.Keys(violations)), name)
	}
}
