package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebuildsDoNotWidenTheMeshOfLinks(t *testing.T) {
	for _, shape := range []clusterShape{{60, 3, 200, 5}, {30, 3, 400, 3}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			c := shape.buildCluster(t)
			initial := c.summarizeNodes(c.countPeers)
			for range shape.nodeCount {
				c.rebuildNode(c.pickNode())
			}
			require.LessOrEqual(t, c.summarizeNodes(c.countPeers).mean, initial.mean+1)
		})
	}
}
