package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/service/verify"
)

const (
	// DefaultVerifyRetryTimeout applies if VerifyRequest.RetryTimeoutMillis is nil.
	DefaultVerifyRetryTimeout = 10 * time.Second
	maxVerifyRetryTimeout     = time.Hour

	verifyProgressInterval = 250 * time.Millisecond
	// verifySilenceTimeout is how long a client waits for the next line of a response.
	verifySilenceTimeout = 5 * time.Second
)

// VerifyRequest is the body of POST /v1/verify. See verify.Request.
type VerifyRequest struct {
	Topic              string `json:"topic,omitempty"`
	RetryTimeoutMillis *int64 `json:"retry_timeout_ms,omitempty"`
}

// verifyLine is one line of the response, and has exactly one field. Only Progress
// is followed by further lines.
type verifyLine struct {
	Progress *verify.Progress `json:"progress,omitempty"`
	Report   *verify.Report   `json:"report,omitempty"`
	*errcode.Error
}

// serveVerify streams its response, because a run takes time in proportion to the
// stored bytes. The run ends when the client disconnects.
func (s *clusterService) serveVerify(writer http.ResponseWriter, httpRequest *http.Request) {
	response := http.NewResponseController(writer)
	// Setting a deadline fails only on a closed connection.
	_ = response.SetReadDeadline(time.Now().Add(requestTimeout))
	request, err := decodeVerifyRequest(httpRequest)
	if err != nil {
		writeError(writer, err)
		return
	}
	_ = response.SetReadDeadline(time.Time{})

	writer.Header().Set("Content-Type", "application/x-ndjson")
	hasSentStatus := false
	writeLine := func(line verifyLine) {
		// A failed write ends the request's context.
		_, _, hasSentStatus = json.NewEncoder(writer).Encode(line), response.Flush(), true
	}
	report, err := s.runVerification(httpRequest.Context(), request, func(progress verify.Progress) {
		writeLine(verifyLine{Progress: &progress})
	})
	switch {
	case err == nil:
		writeLine(verifyLine{Report: &report})
	case hasSentStatus:
		writeLine(verifyLine{Error: errcode.From(err)})
	default:
		writeError(writer, err)
	}
}

func decodeVerifyRequest(httpRequest *http.Request) (verify.Request, error) {
	body, err := decodeBody[VerifyRequest](httpRequest)
	request := verify.Request{Topic: body.Topic, RetryTimeout: DefaultVerifyRetryTimeout}
	if err != nil || body.RetryTimeoutMillis == nil {
		return request, err
	}
	millis, maxMillis := *body.RetryTimeoutMillis, maxVerifyRetryTimeout.Milliseconds()
	if millis < 0 || millis > maxMillis {
		return request, fmt.Errorf("%w: retry_timeout_ms is %d, expected 0 to %d", errcode.ErrInvalidArgument, millis, maxMillis)
	}
	request.RetryTimeout = time.Duration(millis) * time.Millisecond
	return request, nil
}

func (s *clusterService) runVerification(ctx context.Context, request verify.Request, onProgress func(verify.Progress)) (verify.Report, error) {
	type result struct {
		report verify.Report
		err    error
	}
	results := make(chan result, 1)
	var run *verify.Run // used only on the loop
	s.Loop.Post(func() {
		run = s.Core.Verifier.Start(request, func(report verify.Report, err error) { results <- result{report, err} })
	})
	defer s.Loop.Post(func() { run.Cancel() })
	for {
		select {
		case finished := <-results:
			return finished.report, finished.err
		case <-ctx.Done():
			return verify.Report{}, ctx.Err()
		case <-time.After(verifyProgressInterval):
		}
		progress, err := sched.Await(ctx, s.Loop, func(done func(verify.Progress, error)) { done(run.GetProgress(), nil) })
		if err != nil {
			return verify.Report{}, err
		}
		onProgress(progress)
	}
}

// Verify compares the replicas of each group. A report that has not passed is not an
// error. If the coordinating node fails, another one starts from the beginning.
func (c *Client) Verify(ctx context.Context, request VerifyRequest) (verify.Report, error) {
	var report verify.Report
	err := c.retry(ctx, func() error {
		// verifySilenceTimeout takes the place of the attempt's response timeout.
		return c.useNode(ctx, 0, func(_ context.Context, address string) (err error) {
			report, err = c.verifyThroughNode(ctx, address, request)
			return err
		})
	})
	return report, err
}

func (c *Client) verifyThroughNode(ctx context.Context, address string, request VerifyRequest) (verify.Report, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(verifySilenceTimeout, func() { cancel(fmt.Errorf("nothing received for %s", verifySilenceTimeout)) })
	defer silence.Stop()

	httpRequest, err := c.encodeRequest(ctx, address, Request{Method: http.MethodPost, Path: "/v1/verify", Body: request})
	if err != nil {
		return verify.Report{}, err
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return verify.Report{}, fmt.Errorf("%w from %s: %w", ErrUnreachable, address, err)
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes))
	var progress Progress
	for {
		var line verifyLine
		switch err := decoder.Decode(&line); {
		case err != nil && progress.Summary != "":
			return verify.Report{}, fmt.Errorf("%s had %s: %w: %w", address, progress.Summary, err, errcode.ErrUnavailable)
		case err != nil || line == verifyLine{}:
			return verify.Report{}, fmt.Errorf("%w from %s: HTTP status %d with an unexpected body", ErrUnreachable, address, response.StatusCode)
		case line.Error != nil:
			return verify.Report{}, line.Error
		case line.Report != nil:
			return *line.Report, nil
		}
		silence.Reset(verifySilenceTimeout)
		if progress = describeVerifyProgress(line.Progress); c.config.OnProgress != nil {
			c.config.OnProgress(progress)
		}
	}
}

func describeVerifyProgress(progress *verify.Progress) Progress {
	return Progress{
		Summary: fmt.Sprintf("compared %d of %d groups and read %s",
			progress.FinishedGroupCount, progress.GroupCount, humanize.IBytes(uint64(progress.ReadBytes))),
		CompletedCount: progress.FinishedGroupCount,
		TotalCount:     progress.GroupCount,
	}
}
