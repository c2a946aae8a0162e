package identity_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

const clusterIDText = "000102030405060708090a0b0c0d0e0f"

type constantSource uint64

func (s constantSource) Uint64() uint64 { return uint64(s) }

func TestNewBootIDIsNonzeroAtBothEndsOfItsRange(t *testing.T) {
	require.Equal(t, identity.BootID(1), identity.NewBootID(rand.New(constantSource(1))))
	require.Equal(t, identity.BootID(math.MaxUint64), identity.NewBootID(rand.New(constantSource(math.MaxUint64))))
}

func TestNewTokenTakesAllBitsFromItsSource(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	first, second := identity.NewToken(random), identity.NewToken(random)
	require.Equal(t, first, identity.NewToken(rand.New(rand.NewPCG(1, 2))))
	require.NotEqual(t, first[:8], first[8:])
	require.NotEqual(t, first[:8], second[:8])
	require.NotEqual(t, first[8:], second[8:])
}

func TestParseClusterIDIgnoresCaseAndSurroundingSpace(t *testing.T) {
	expected := identity.ClusterID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	require.Equal(t, clusterIDText, expected.String())
	for _, text := range []string{clusterIDText, strings.ToUpper(clusterIDText), " \t" + clusterIDText + "\r\n"} {
		actual, err := identity.ParseClusterID(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestParseClusterIDRefusesOtherText(t *testing.T) {
	for _, text := range []string{"", clusterIDText[1:], clusterIDText[2:], clusterIDText + "00", clusterIDText + "g", "g" + clusterIDText[1:]} {
		_, err := identity.ParseClusterID(text)
		require.EqualError(t, err, `parse cluster ID "`+text+`": expected 32 hexadecimal digits`)
	}
}

func TestZeroValuesNameNothing(t *testing.T) {
	require.True(t, identity.ClusterID{}.IsZero())
	require.False(t, identity.ClusterID{15: 1}.IsZero())
	require.True(t, identity.Member{NodeID: 1}.IsZero())
	require.False(t, identity.Member{ReplicaID: 1}.IsZero())
}

func TestMemberEncodingIsStable(t *testing.T) {
	require.Equal(t, []byte{0xa2, 1, 7, 2, 9}, codec.Marshal(identity.Member{ReplicaID: 7, NodeID: 9}))
}
