package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const (
	maxRequestBytes = 1 << 20
	// requestTimeout limits the receipt of a request's body and the work on it.
	requestTimeout = 30 * time.Second
	byteOrderMark  = "\ufeff"
)

var (
	errRouteNotFound    = errcode.New("route_not_found", "route not found")
	errMethodNotAllowed = errcode.New("method_not_allowed", "method not allowed")
	errRequestTooLarge  = errcode.New("request_too_large", "request body is too large")
	errForbiddenOrigin  = errcode.New("forbidden_origin", "forbidden origin")
	errWrongCluster     = errcode.NewRetryable("wrong_cluster", "the node belongs to another cluster")
)

// httpStatuses lists the codes of non-retryable errors whose HTTP status is not 400.
var httpStatuses = map[string]int{
	errForbiddenOrigin.Code:            http.StatusForbidden,
	errRouteNotFound.Code:              http.StatusNotFound,
	metadata.ErrNodeNotFound.Code:      http.StatusNotFound,
	metadata.ErrTopicNotFound.Code:     http.StatusNotFound,
	coordinator.ErrGroupNotFound.Code:  http.StatusNotFound,
	transaction.ErrNotFound.Code:       http.StatusNotFound,
	errMethodNotAllowed.Code:           http.StatusMethodNotAllowed,
	cluster.ErrAlreadyInitialized.Code: http.StatusConflict,
	metadata.ErrTopicExists.Code:       http.StatusConflict,
	metadata.ErrNodeRemoving.Code:      http.StatusConflict,
	metadata.ErrLastNode.Code:          http.StatusConflict,
	placement.ErrMemoryLimit.Code:      http.StatusConflict,
	metadata.ErrTooFewNodes.Code:       http.StatusConflict,
	controller.ErrQuorumAtRisk.Code:    http.StatusConflict,
	controller.ErrSuperseded.Code:      http.StatusConflict,
	recovery.ErrNodesMayRun.Code:       http.StatusConflict,
	recovery.ErrPlanChanged.Code:       http.StatusConflict,
	ErrIneligibleLeader.Code:           http.StatusConflict,
	coordinator.ErrGroupNotEmpty.Code:  http.StatusConflict,
	errRequestTooLarge.Code:            http.StatusRequestEntityTooLarge,
	errcode.ErrInternal.Code:           http.StatusInternalServerError,

	errCredentialsRequired.Code:     http.StatusUnauthorized,
	auth.ErrInvalidCredentials.Code: http.StatusUnauthorized,
	auth.ErrInvalidCertificate.Code: http.StatusUnauthorized,
	auth.ErrInvalidToken.Code:       http.StatusUnauthorized,
	auth.ErrPermissionDenied.Code:   http.StatusForbidden,
	metadata.ErrUserNotFound.Code:   http.StatusNotFound,
	metadata.ErrUserExists.Code:     http.StatusConflict,
}

// serveJSON returns a handler that responds with the result of handle, or with its error.
func serveJSON[Response any](handle func(*http.Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		deadline := time.Now().Add(requestTimeout)
		ctx, cancel := context.WithDeadline(request.Context(), deadline)
		defer cancel()
		_ = http.NewResponseController(writer).SetReadDeadline(deadline) // fails only on a closed connection
		response, err := handle(request.WithContext(ctx))
		if err == nil {
			writeJSON(writer, http.StatusOK, response)
			return
		}
		if errors.Is(err, ctx.Err()) {
			err = fmt.Errorf("no result within %s: %w", requestTimeout, errcode.ErrUnknownOutcome)
		}
		if isChange(request) && errcode.IsRetryable(err) { // the client continues elsewhere, which abandons its pipelined requests
			writer.Header().Set("Connection", "close")
		}
		writeError(writer, err)
	}
}

// decodeBody parses the body of request, which must be one JSON value without unknown fields.
func decodeBody[Body any](request *http.Request) (Body, error) {
	var body Body
	encoded, err := io.ReadAll(request.Body)
	if err != nil {
		return body, err
	}
	encoded = bytes.TrimSpace(bytes.TrimPrefix(encoded, []byte(byteOrderMark)))
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, fmt.Errorf("%w: expected a JSON object as the request body: %w", errcode.ErrInvalidArgument, err)
	}
	if decoder.InputOffset() != int64(len(encoded)) {
		return body, fmt.Errorf("%w: the request body continues after its JSON object", errcode.ErrInvalidArgument)
	}
	return body, nil
}

func writeError(writer http.ResponseWriter, err error) {
	body := errcode.From(err)
	status, isListed := httpStatuses[body.Code]
	switch {
	case body.Retryable:
		status = http.StatusServiceUnavailable
	case !isListed:
		status = http.StatusBadRequest
	}
	writeJSON(writer, status, body)
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // fails only if the client has disconnected
}
