package vfs

// VectorWriter is a File that can pass several buffers to its device in one request.
type VectorWriter interface {
	WriteParts(parts [][]byte, offset int64) (isDirect bool, err error)
}

// WriteParts is a WriteAt of the concatenation of parts. isDirect reports that all of them
// have bypassed the page cache, and so need no writeback.
func WriteParts(file File, parts [][]byte, offset int64) (isDirect bool, err error) {
	if writer, isVectorWriter := file.(VectorWriter); isVectorWriter {
		return writer.WriteParts(parts, offset)
	}
	return false, WriteEachPart(file, parts, offset)
}

// WriteEachPart is WriteParts with one WriteAt per part.
func WriteEachPart(file File, parts [][]byte, offset int64) error {
	for _, part := range parts {
		if _, err := file.WriteAt(part, offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

// SumPartBytes returns the size of the concatenation of parts.
func SumPartBytes(parts [][]byte) (sizeBytes int64) {
	for _, part := range parts {
		sizeBytes += int64(len(part))
	}
	return sizeBytes
}
