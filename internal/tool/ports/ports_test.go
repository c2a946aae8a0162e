package ports

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockStaysReservedWhileItsNodeIsNotListening(t *testing.T) {
	block, err := Reserve()
	require.NoError(t, err)
	defer block.Release()

	_, err = NewBlock(block.FirstPort)
	require.NoError(t, err)
	_, err = reserveBlock(block.FirstPort)
	require.ErrorIs(t, err, ErrInUse)
}
