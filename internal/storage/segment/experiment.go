package segment

import (
	"time"

	"github.com/churnlog/churnlog/internal/storage/vfs"
)

const (
	modeDirect    = 1
	modeDontCache = 2
	// modeNoWrite loses the data. It is the upper bound of any layout that writes payloads once.
	modeNoWrite = 3
)

var (
	writeMode           = vfs.GetExperiment("SEG", 0)
	flushInterval       = time.Duration(vfs.GetExperiment("FLUSH", 250)) * time.Millisecond
	minDirectWriteBytes = int64(vfs.GetExperiment("MINDIRECT", 16)) << 10
)

func writeData(file vfs.File, data []byte, position int64) error {
	const dontCacheFlag = 0x80
	switch isAligned := (position|int64(len(data)))%vfs.PageBytes == 0; {
	case writeMode == modeNoWrite:
		return nil
	case writeMode == modeDirect && isAligned:
		return file.(vfs.ExperimentalFile).WriteDirect(data, position)
	case writeMode == modeDontCache && isAligned:
		return file.(vfs.ExperimentalFile).WriteWithFlags(data, position, dontCacheFlag)
	}
	_, err := file.WriteAt(data, position)
	return err
}
