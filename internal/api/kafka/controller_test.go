package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// scriptedController fails each submission with the next of errs.
type scriptedController struct {
	Cluster
	errs              []error
	firstViewVersions []uint64
}

func (c *scriptedController) Submit(request controller.Request, done func(*metadata.View, error)) {
	c.firstViewVersions = append(c.firstViewVersions, request.FirstViewVersion)
	done(nil, c.errs[len(c.firstViewVersions)-1])
}

func TestSubmissionsAfterAnUnknownOutcomeAreMarkedAsRetries(t *testing.T) {
	h := newHarness(t, Config{})
	scripted := &scriptedController{
		Cluster: h.cluster, errs: []error{errcode.ErrNotLeader, errcode.ErrUnknownOutcome, errcode.ErrUnavailable, controller.ErrSuperseded},
	}
	server := &Server{config: Config{Cluster: scripted}, core: h.server.core, acceptContext: t.Context()}
	_, err := server.submitRequest(newTestContext(t), controller.Request{})
	requireCode(t, kerr.RequestTimedOut, translateControllerError(err).code)
	viewVersion := h.cluster.GetView().Version
	require.Equal(t, []uint64{0, 0, viewVersion, viewVersion}, scripted.firstViewVersions)
}
