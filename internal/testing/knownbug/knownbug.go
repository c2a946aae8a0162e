// Package knownbug marks the test of an open bug as an expected failure.
//
// The test runs its set-up with its own testing.T, so a broken set-up fails it. Only the
// assertion that the bug violates goes into the callback:
//
//	knownbug.ExpectFailure(t, "stale-topic-list", `does not contain "events"`, func(t require.TestingT) {
//		require.Contains(t, topicNames, "events")
//	})
//
// The name is that of the bug's journal file and of its entry in docs/known-issues.md.
// A fix replaces the call with the body of its callback.
package knownbug

import (
	"fmt"
	"regexp"

	"github.com/stretchr/testify/require"
)

// Test is the part of testing.T that this package uses.
type Test interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure fails t unless check fails, and each of its failures matches the regular expression failurePattern.
func ExpectFailure(t Test, bugName, failurePattern string, check func(t require.TestingT)) {
	t.Helper()
	if countFailures(t, bugName, failurePattern, check) == 0 {
		t.Errorf("known bug %s: the check passed; if the bug is fixed, remove ExpectFailure and the known issue", bugName)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a race that the test cannot force: check may also pass.
func ExpectIntermittentFailure(t Test, bugName, failurePattern string, check func(t require.TestingT)) {
	t.Helper()
	if countFailures(t, bugName, failurePattern, check) == 0 {
		t.Logf("known bug %s did not occur in this run", bugName)
	}
}

// countFailures runs check, and fails t for each failure that does not match failurePattern.
func countFailures(t Test, bugName, failurePattern string, check func(t require.TestingT)) int {
	t.Helper()
	pattern := regexp.MustCompile(failurePattern)
	if pattern.MatchString("") {
		t.Errorf("known bug %s: failurePattern %q accepts every failure", bugName, failurePattern)
	}
	var recorder failureRecorder
	recorder.runCheck(check)
	for _, message := range recorder.messages {
		if pattern.MatchString(message) {
			t.Logf("expected failure of known bug %s: %s", bugName, message)
		} else {
			t.Errorf("known bug %s: the failure does not match %q: %s", bugName, failurePattern, message)
		}
	}
	return len(recorder.messages)
}

// failureRecorder implements require.TestingT.
type failureRecorder struct {
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

// FailNow unwinds to runCheck.
func (r *failureRecorder) FailNow() {
	if len(r.messages) == 0 {
		r.Errorf("FailNow was called without a message")
	}
	panic(r)
}

func (r *failureRecorder) runCheck(check func(t require.TestingT)) {
	defer func() {
		if value := recover(); value != nil && value != r {
			panic(value)
		}
	}()
	check(r)
}
