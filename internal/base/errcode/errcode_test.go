package errcode_test

import (
	"encoding/json"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
)

func TestSentinelMatchesAcrossProcessBoundary(t *testing.T) {
	sent := errcode.From(fmt.Errorf("group 7: %w", errcode.ErrNotLeader))
	received, err := codec.Unmarshal[*errcode.Error](codec.Marshal(sent))
	require.NoError(t, err)

	actual := fmt.Errorf("propose: %w", received)
	require.EqualError(t, actual, "propose: group 7: not the leader")
	require.ErrorIs(t, actual, errcode.ErrNotLeader)
	require.NotErrorIs(t, actual, errcode.ErrUnavailable)
	require.NotErrorIs(t, actual, io.EOF)
	require.True(t, errcode.IsRetryable(actual))
	require.EqualError(t, errcode.ErrNotLeader, "not the leader", "From must not modify the sentinel")
}

func TestFromClassifiesErrorWithoutCodeAsInternal(t *testing.T) {
	require.Equal(t, &errcode.Error{Code: "internal", Message: "EOF"}, errcode.From(io.EOF))
}

func TestFirstCodeInChainDecides(t *testing.T) {
	err := fmt.Errorf("%w: %w: %w", io.EOF, errcode.ErrInvalidArgument, errcode.ErrUnavailable)
	require.Equal(t, &errcode.Error{Code: "invalid_argument", Message: err.Error()}, errcode.From(err))
	require.False(t, errcode.IsRetryable(err))
}

func TestIsRetryable(t *testing.T) {
	for err, expected := range map[error]bool{
		nil:                        false,
		io.EOF:                     false,
		errcode.ErrInternal:        false,
		errcode.ErrInvalidArgument: false,
		errcode.ErrUnavailable:     true,
		errcode.ErrUnknownOutcome:  true,
	} {
		require.Equal(t, expected, errcode.IsRetryable(err), "error %v", err)
	}
}

func TestJSONBodyHasAllFields(t *testing.T) {
	actual, err := json.Marshal(errcode.New("topic_exists", "topic exists"))
	require.NoError(t, err)
	require.JSONEq(t, `{"code": "topic_exists", "message": "topic exists", "retryable": false}`, string(actual))
}
