package recordbatch

import (
	"fmt"
	"slices"
	"sync"
)

var compressorPool = sync.Pool{New: func() any { return new(compressor) }}

// Recompress returns a copy of a valid batch whose records have another codec. It subtracts the
// size of the records from budget. The error wraps ErrOverBudget, or ErrTooLarge if the result exceeds maxBytes.
func Recompress(batch []byte, compression Compression, maxBytes int, budget *Budget) ([]byte, error) {
	decompressor, err := acquireDecompressor(budget) // it bounds the concurrent compressions too
	if err != nil {
		return nil, err
	}
	defer decompressor.release()
	header, records := Header(batch), batch[HeaderBytes:]
	switch decompressor.isStrict = true; {
	case header.GetCompression() != CompressionNone:
		if records, err = decompressor.decompress(header.GetCompression(), records, budget); err != nil {
			return nil, err
		}
	case budget != nil && len(records) > budget.RemainingBytes:
		return nil, ErrOverBudget
	case budget != nil:
		budget.RemainingBytes -= len(records)
	}
	if compression != CompressionNone {
		encoder := compressorPool.Get().(*compressor)
		defer compressorPool.Put(encoder)
		records = encoder.appendCompressed(nil, compression, records)
	}
	if sizeBytes := HeaderBytes + len(records); sizeBytes > maxBytes {
		return nil, sizeError(fmt.Sprintf("the batch has %d bytes with the topic's compression.type: the limit is %d", sizeBytes, maxBytes))
	}
	converted := Header(slices.Concat(batch[:HeaderBytes], records))
	converted.clearCompression()
	converted[attributesPosition+1] |= byte(compression)
	converted.seal(header.GetBaseOffset(), header.GetEndOffset(), int(header.GetRecordCount()))
	return converted, nil
}

// sizeError is ErrTooLarge with another limit.
type sizeError string

func (e sizeError) Error() string { return string(e) }
func (sizeError) Unwrap() error   { return ErrTooLarge }

// HasAppendTime reports whether SetAppendTime has replaced the timestamps.
func (h Header) HasAppendTime() bool { return h.getAttributes()&logAppendTimeFlag != 0 }

// SetAppendTime makes timestampMillis the timestamp of every record of the whole batch h.
func (h Header) SetAppendTime(timestampMillis int64) {
	h[attributesPosition+1] |= logAppendTimeFlag
	h.setMaxTimestamp(timestampMillis)
	h.SetChecksum(ComputeChecksum(h))
}
