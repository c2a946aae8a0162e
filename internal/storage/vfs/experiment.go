package vfs

import (
	"os"
	"strconv"
)

// GetExperiment returns the value of the environment variable X_name, or defaultValue.
func GetExperiment(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return value
	}
	return defaultValue
}

// ExperimentalFile has the system calls that the experiments compare.
type ExperimentalFile interface {
	WriteWithFlags(data []byte, offset int64, flags int) error
	WriteDirect(data []byte, offset int64) error
}
