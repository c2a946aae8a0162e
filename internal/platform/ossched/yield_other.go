//go:build !linux

package ossched

// YieldThread has an effect only on Linux.
func YieldThread() {}
