package codec

import (
	"errors"
	"hash/crc32"
)

// ErrCorruption marks stored or transferred bytes that differ from what was written.
var ErrCorruption = errors.New("data corruption")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return ExtendChecksum(0, data) }

// ExtendChecksum returns the CRC-32C of the bytes that checksum covers, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}
