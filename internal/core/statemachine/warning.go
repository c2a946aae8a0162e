package statemachine

// Warner is implemented by a Machine that has limits which an operator must act on.
type Warner interface {
	// DescribeWarning returns a sentence for the cluster status, or "". It is called on the event loop.
	DescribeWarning() string
}
