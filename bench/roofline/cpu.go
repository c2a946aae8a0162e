//go:build linux

package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"hash/crc32"
	"syscall"
)

const (
	// callsPerSample makes the cost of reading the clock negligible.
	callsPerSample = 1000
	// uncachedBytes exceeds the CPU caches that one core can use.
	uncachedBytes = 256 << 20
)

func (m *machine) measureCPU() error {
	block, err := aes.NewCipher(make([]byte, 16))
	if err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return err
	}
	memory, offset := bytes.Repeat([]byte{1}, uncachedBytes), 0
	record, output, nonce := memory[:recordBytes], make([]byte, 2*recordBytes), make([]byte, aead.NonceSize())
	table := crc32.MakeTable(crc32.Castagnoli)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"system_call_ns", func() { _, _, _ = syscall.Syscall(syscall.SYS_GETPPID, 0, 0, 0) }},
		{"copy_cached_kib_ns", func() { copy(output, record) }},
		{"copy_uncached_kib_ns", func() {
			offset = (offset + recordBytes) % (uncachedBytes / 2)
			copy(memory[uncachedBytes/2+offset:], memory[offset:offset+recordBytes])
		}},
		{"crc32c_kib_ns", func() { crc32.Checksum(record, table) }},
		{"aes_gcm_kib_ns", func() { aead.Seal(output[:0], nonce, record, nil) }},
	} {
		result, _ := m.timeCalls(func() error {
			for range callsPerSample {
				operation.run()
			}
			return nil
		})
		m.printFigure(operation.name, float64(result.p50.Nanoseconds())/callsPerSample)
	}
	return nil
}
