package tlsconn

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoReadSpansTwoRecords(t *testing.T) {
	for _, maxReadBytes := range []int{1, 3, 1000, bufferBytes} {
		var cursor recordCursor
		for _, payloadBytes := range []uint16{1, 0, 300, maxRecordBytes, 0, 7} {
			record := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, payloadBytes)
			record = append(record, make([]byte, payloadBytes)...)
			for len(record) > 0 {
				readBytes := min(cursor.getRemainingBytes(), maxReadBytes)
				require.Positive(t, readBytes)
				require.LessOrEqual(t, readBytes, len(record))
				cursor.skipBytes(record[:readBytes])
				record = record[readBytes:]
			}
			require.Equal(t, recordHeaderBytes, cursor.getRemainingBytes())
		}
	}
}
