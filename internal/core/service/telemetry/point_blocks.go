package telemetry

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
)

const blockPointCount = 30

// pointBlocks holds points, oldest first, in about a third of the memory of a []Point.
type pointBlocks []pointBlock

// pointBlock holds blockPointCount points as varints. It never leaves the process.
type pointBlock struct {
	encoded        []byte
	lastUnixMillis int64
}

// packPoints moves a prefix of points into b, and returns the rest, which includes the last point.
func (b *pointBlocks) packPoints(points []Point) []Point {
	if len(points) <= blockPointCount {
		return points
	}
	for ; len(points) > blockPointCount; points = points[blockPointCount:] {
		var encoded []byte
		for _, point := range points[:blockPointCount] {
			encoded = appendPoint(encoded, point)
		}
		*b = append(*b, pointBlock{encoded: slices.Clone(encoded), lastUnixMillis: points[blockPointCount-1].UnixMillis})
	}
	return slices.Clone(points)
}

func (b *pointBlocks) listPoints() (points []Point) {
	for _, block := range *b {
		for reader := codec.NewReader(block.encoded); reader.Len() > 0; {
			points = append(points, Point{
				UnixMillis: reader.ReadVarint(), RequestCount: uint64(reader.ReadVarint()), Bytes: uint64(reader.ReadVarint()),
				P50Micros: int32(reader.ReadVarint()), P99Micros: int32(reader.ReadVarint()),
				P999Micros: int32(reader.ReadVarint()), MaxMicros: int32(reader.ReadVarint()),
				RefusedBatchCount: uint64(reader.ReadVarint()), SlowestNode: string(reader.ReadFixed(int(reader.ReadVarint()))),
			})
		}
	}
	return points
}

func appendPoint(buffer []byte, p Point) []byte {
	for _, value := range []int64{
		p.UnixMillis, int64(p.RequestCount), int64(p.Bytes), int64(p.P50Micros), int64(p.P99Micros),
		int64(p.P999Micros), int64(p.MaxMicros), int64(p.RefusedBatchCount), int64(len(p.SlowestNode)),
	} {
		buffer = binary.AppendVarint(buffer, value)
	}
	return append(buffer, p.SlowestNode...)
}

// isBefore reports whether all points of b precede point.
func (b *pointBlocks) isBefore(point Point) bool {
	return len(*b) == 0 || (*b)[len(*b)-1].lastUnixMillis < point.UnixMillis
}

// dropExpired drops the blocks of which History.dropExpired would keep no point.
func (b *pointBlocks) dropExpired(now time.Time) {
	for len(*b) > maxPointCount/blockPointCount || len(*b) > 0 && (*b)[0].lastUnixMillis <= now.Add(-Retention).UnixMilli() {
		*b = slices.Delete(*b, 0, 1)
	}
}
