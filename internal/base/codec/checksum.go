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

// CombineChecksums returns the CRC-32C of two byte strings in a row, from that of each and the size of the second.
func CombineChecksums(first, second uint32, secondBytes int) uint32 {
	// Each further byte multiplies the first checksum by x^8. The highest bit is the coefficient of x^0.
	for power := uint32(1) << (31 - 8); secondBytes > 0; secondBytes >>= 1 {
		if secondBytes&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return first ^ second
}

// multiplyPolynomials multiplies in GF(2), modulo the polynomial of CRC-32C.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		product ^= right & -(left >> 31)
		right = right>>1 ^ crc32.Castagnoli&-(right&1)
	}
	return product
}
