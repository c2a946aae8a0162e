package network

import (
	"errors"
	"syscall"
)

// IsRefused reports whether err shows that the dialed machine runs, and that no process listens on the address.
func IsRefused(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }
