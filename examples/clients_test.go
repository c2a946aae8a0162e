//go:build clients

package examples_test

import "testing"

func TestClientPythonExample(t *testing.T) {
	t.Parallel()
	checkExample(t, []string{"python3", "python/producer.py"}, []string{"python3", "python/consumer.py"})
}

func TestClientJavaScriptExample(t *testing.T) {
	t.Parallel()
	checkExample(t, []string{"node", "javascript/producer.js"}, []string{"node", "javascript/consumer.js"})
}
