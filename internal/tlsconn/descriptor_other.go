//go:build !linux

package tlsconn

import "syscall"

func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return syscall.Read(int(descriptor), destination)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
