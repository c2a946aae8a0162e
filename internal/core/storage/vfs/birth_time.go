package vfs

// BirthTimeReader is an FS that can tell a file from its copies.
type BirthTimeReader interface {
	// GetBirthTime returns when the inode at path was created, in Unix nanoseconds, or 0 if that is unknown.
	GetBirthTime(path string) int64
}

// GetBirthTime returns 0 for a fileSystem that is no BirthTimeReader.
func GetBirthTime(fileSystem FS, path string) int64 {
	if reader, isReader := fileSystem.(BirthTimeReader); isReader {
		return reader.GetBirthTime(path)
	}
	return 0
}
