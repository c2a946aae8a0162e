package segment

import (
	"fmt"
	"strconv"
	"strings"
)

const fileSuffix = ".segment"

// fileKey identifies a segment file within a log. Two files with the same key have the same bytes.
type fileKey struct {
	baseOffset int64
	// rewriteID is 0 for a file of appends, and otherwise the number of the rewrite that produced the file.
	rewriteID uint64
}

func (k fileKey) formatName() string {
	if k.rewriteID == 0 {
		return fmt.Sprintf("%020d%s", k.baseOffset, fileSuffix)
	}
	return fmt.Sprintf("%020d-%d%s", k.baseOffset, k.rewriteID, fileSuffix)
}

// parseFileName accepts only the results of formatName.
func parseFileName(name string) (key fileKey, isSegment bool) {
	offsetText, rewriteText, _ := strings.Cut(strings.TrimSuffix(name, fileSuffix), "-")
	baseOffset, _ := strconv.ParseUint(offsetText, 10, 63) // after an error, the names differ
	rewriteID, _ := strconv.ParseUint(rewriteText, 10, 64)
	key = fileKey{baseOffset: int64(baseOffset), rewriteID: rewriteID}
	return key, key.formatName() == name
}
