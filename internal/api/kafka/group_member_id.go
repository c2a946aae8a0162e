package kafka

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// memberIDValidity is how long after its issue a member ID may join a group as new. It is
// below coordinator.MinSessionTimeout, so a member whose session has ended is told so.
const memberIDValidity = 5 * time.Second

// newMemberID returns a unique ID that contains its time of issue. No node therefore keeps
// a table of the IDs that have yet to join.
func newMemberID(prefix string, now time.Time) string {
	return fmt.Sprintf("%.240s-%016x-%x", prefix, rand.Uint64(), now.UnixMilli())
}

func isMemberIDFresh(memberID string, now time.Time) bool {
	unixMillis, err := strconv.ParseInt(memberID[strings.LastIndexByte(memberID, '-')+1:], 16, 64)
	return err == nil && now.Sub(time.UnixMilli(unixMillis)).Abs() < memberIDValidity
}
