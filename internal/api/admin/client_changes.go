package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// newReversibleRequest returns the request for a change of the metadata that a later one can
// reverse. All attempts with the result together take effect at most once.
func newReversibleRequest(method, path string, body any) Request {
	return Request{Method: method, Path: path, Body: body, firstViewVersion: new(uint64)}
}

// attemptRequest is CallNode, and maintains request.firstViewVersion.
func (c *Client) attemptRequest(ctx context.Context, address string, request Request, response any) error {
	if request.firstViewVersion == nil || *request.firstViewVersion != 0 {
		return c.CallNode(ctx, address, request, response)
	}
	var current viewVersion
	err := c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: viewVersionPath}, &current)
	if err != nil {
		return err
	}
	if err = c.CallNode(ctx, address, request, response); isOutcomeUnknown(err) {
		*request.firstViewVersion = current.Version
	}
	return err
}

func isOutcomeUnknown(err error) bool {
	return errors.Is(err, ErrUnreachable) || errors.Is(err, errcode.ErrUnknownOutcome)
}
