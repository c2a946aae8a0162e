//go:build s3

package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/s3test"
)

func TestRealServerHoldsAPartitionThroughFaultsAndRebuilds(t *testing.T) {
	proxy := s3test.StartProxy(t, s3test.StartServer(t), 1)
	credentialsPath := s3test.WriteCredentialsFile(t, s3test.AccessKey, "wrong")
	c, location := startRemoteCluster(t, "--remote-credentials-file", credentialsPath), proxy.GetLocation("e2e")
	setCommand := fmt.Sprintf("remote-storage set %s --endpoint %s --region %s", location.URL, location.Endpoint, location.Region)
	output, err := c.runCommand(setCommand)
	require.Error(t, err)
	require.Contains(t, output, "refused the request")
	require.NoError(t, os.Rename(s3test.WriteCredentialsFile(t, s3test.AccessKey, s3test.SecretKey), credentialsPath))
	c.waitForOutput(setCommand, "deletion delay")
	require.NoError(t, c.enableRemoteStorage())

	flaky := s3test.Conditions{Delay: 30 * time.Millisecond, FaultProbability: 0.05, Faults: []s3test.Fault{
		s3test.FaultThrottle, s3test.FaultInternalError, s3test.FaultReset, s3test.FaultLostResponse, s3test.FaultCutResponse,
	}}
	proxy.SetConditions(flaky)
	for range 2 {
		c.appendSegment()
		c.waitUntilUploaded()
	}

	proxy.SetConditions(s3test.Conditions{FaultProbability: 1, Faults: []s3test.Fault{s3test.FaultSilence}})
	c.appendSegment()
	c.rebuildEveryNode()
	c.waitForOutput("status", "remote reads fail and local segments accumulate")

	proxy.SetConditions(flaky)
	c.waitUntilUploaded()
	c.requireHistory(0)
	proxy.SetConditions(s3test.Conditions{})
	c.requireCommand("remote-storage verify")
	c.finish()
}
