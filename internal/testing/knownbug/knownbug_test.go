package knownbug

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type recordedTest struct{ failureRecorder }

func (*recordedTest) Helper()             {}
func (*recordedTest) Logf(string, ...any) {}

func TestOnlyTheStatedFailureIsAccepted(t *testing.T) {
	passCheck := func(require.TestingT) {}
	loseRecord := func(t require.TestingT) {
		require.Fail(t, "lost record")
		assert.Fail(t, "unreachable")
	}
	failTwice := func(t require.TestingT) {
		assert.Fail(t, "lost record")
		assert.Fail(t, "connection refused")
	}
	for name, test := range map[string]struct {
		expect        func(Test, string, string, func(require.TestingT))
		pattern       string
		check         func(require.TestingT)
		expectedError string
	}{
		"stated failure":             {ExpectFailure, "lost record", loseRecord, "^$"},
		"unexpected pass":            {ExpectFailure, "lost record", passCheck, "known bug example: the check passed"},
		"additional failure":         {ExpectFailure, "lost record", failTwice, "(?s)does not match.*connection refused"},
		"pattern accepts everything": {ExpectFailure, ".*", loseRecord, "accepts every failure"},
		"race occurs":                {ExpectIntermittentFailure, "lost record", loseRecord, "^$"},
		"race does not occur":        {ExpectIntermittentFailure, "lost record", passCheck, "^$"},
		"race with another failure":  {ExpectIntermittentFailure, "duplicate record", loseRecord, "does not match"},
	} {
		t.Run(name, func(t *testing.T) {
			var recorded recordedTest
			test.expect(&recorded, "example", test.pattern, test.check)
			require.Regexp(t, test.expectedError, strings.Join(recorded.messages, "\n"))
		})
	}
}

func TestPanicIsNotAnExpectedFailure(t *testing.T) {
	require.PanicsWithValue(t, "lost record", func() {
		ExpectFailure(&recordedTest{}, "example", "lost record", func(require.TestingT) { panic("lost record") })
	})
}
