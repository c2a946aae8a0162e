package handover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHintlessRequestIsRememberedForOneToTwoPeriods(t *testing.T) {
	for _, hasOtherRequests := range []bool{false, true} {
		var clients HintlessClients
		startTime := time.Unix(1000, 0)
		clients.RecordRequest(1, startTime)
		for age := time.Duration(0); age < 3*hintlessPeriod; age += time.Second {
			if hasOtherRequests {
				clients.RecordRequest(2, startTime.Add(age))
			}
			require.Equal(t, age < 2*hintlessPeriod, clients.UsesPartition(1, startTime.Add(age)), "age %s", age)
			require.Equal(t, hasOtherRequests, clients.UsesPartition(2, startTime.Add(age)), "age %s", age)
		}
	}
}
