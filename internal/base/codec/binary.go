package codec

import (
	"encoding/binary"
	"fmt"
)

// AppendBytes appends the length of value as an unsigned varint, then value.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendUvarint appends value, typically an ID, index or term, as an unsigned varint.
func AppendUvarint[T ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// Reader decodes fields from a byte slice. After the first malformed field every
// method returns a zero value, so a caller checks for an error once, at the end.
type Reader struct {
	input  []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of input.
func NewReader(input []byte) Reader { return Reader{input: input} }

// Len returns the number of unread bytes, which is 0 after an error.
func (r *Reader) Len() int { return len(r.input) - r.offset }

// Err returns the first error. It wraps ErrMalformed.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.fail("the end of input")
	}
	return r.err
}

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.input[r.offset:])
	if size <= 0 {
		r.fail("a varint")
		return 0
	}
	r.offset += size
	return value
}

// ReadVarint reads a signed varint, as binary.AppendVarint writes it.
func (r *Reader) ReadVarint() int64 {
	zigzag := r.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads the length of a list as an unsigned varint. It refuses a length
// above the number of unread bytes, so the caller may allocate that many elements.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(r.Len()) {
		r.fail(fmt.Sprintf("%d elements", count))
		return 0
	}
	return int(count)
}

// ReadFixed reads size bytes. The result aliases the input.
func (r *Reader) ReadFixed(size int) []byte {
	if size < 0 || size > r.Len() {
		r.fail(fmt.Sprintf("%d bytes", size))
		return nil
	}
	start := r.offset
	r.offset += size
	return r.input[start:r.offset:r.offset]
}

// ReadBytes reads what AppendBytes wrote. The result aliases the input.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if field := r.ReadFixed(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadBool reads what AppendBool wrote.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint32 reads four bytes in little-endian order.
func (r *Reader) ReadUint32() uint32 {
	if field := r.ReadFixed(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads eight bytes in little-endian order.
func (r *Reader) ReadUint64() uint64 {
	if field := r.ReadFixed(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (r *Reader) fail(expected string) {
	if r.err == nil {
		r.err = fmt.Errorf("expected %s at byte offset %d of %d: %w", expected, r.offset, len(r.input), ErrMalformed)
	}
	r.offset = len(r.input)
}
