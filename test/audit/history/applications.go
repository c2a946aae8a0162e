package history

// Input is a record that an application must copy to its output if Outcome, that of its transaction, is Succeeded.
type Input struct {
	Application string
	ID          int64
	Outcome     Outcome
}

// Output is a record of an application. InputID is 0 if its content is not that of any input.
type Output struct {
	PartitionIndex  int32
	Offset, InputID int64
}

// Delivery is what one read_committed reader has received from the start of an application's output.
type Delivery struct {
	Application, Reader string
	// IsComplete is set if the reader has reached the end, after the application had processed all inputs.
	IsComplete bool
	Outputs    []Output
}

// checkDeliveries requires that every reader gets one output for each committed input and none for an aborted one, and that all readers agree on its position.
func (c *checker) checkDeliveries() {
	inputs, firstOutputs := map[int64]Input{}, map[int64]Output{}
	for _, input := range c.Inputs {
		inputs[input.ID] = input
	}
	for _, delivery := range c.Deliveries {
		for _, output := range delivery.Outputs {
			input := inputs[output.InputID]
			switch first, exists := firstOutputs[output.InputID]; {
			case input.Application != delivery.Application:
				c.violations.Add("unknown-record", "%s got %+v from %s, which had no such input", delivery.Reader, output, delivery.Application)
			case input.Outcome == Refused:
				c.violations.Add("aborted-read", "%s got %+v for the aborted %+v", delivery.Reader, output, input)
			case !exists:
				firstOutputs[output.InputID] = output
			case first != output:
				c.violations.Add("pipeline-duplicate", "%s has the outputs %+v and, for %s, %+v", delivery.Application, first, delivery.Reader, output)
			}
		}
	}
	for _, delivery := range c.Deliveries {
		isReceived := map[Output]bool{}
		for _, output := range delivery.Outputs {
			if isReceived[output] {
				c.violations.Add("repeated-offset", "%s got %+v of %s twice", delivery.Reader, output, delivery.Application)
			}
			isReceived[output] = true
		}
		for _, input := range c.Inputs {
			output, exists := firstOutputs[input.ID]
			if delivery.IsComplete && input.Application == delivery.Application && (exists || input.Outcome == Succeeded) && !isReceived[output] {
				c.violations.Add("pipeline-loss", "%s got no output for %+v", delivery.Reader, input)
			}
		}
	}
}
