package osfs

import "golang.org/x/sys/unix"

// GetBirthTime implements vfs.BirthTimeReader.
func (osFS) GetBirthTime(path string) int64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return status.Btim.Nano()
}
