package segment

import (
	"fmt"
	"io/fs"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestConcurrentOperationsStayWithinTheOpenFileLimit(t *testing.T) {
	const maxOpenCount = 3
	synctest.Test(t, func(t *testing.T) {
		f, proceed := newFixture(), make(chan error)
		f.store.descriptors.maxOpenCount = maxOpenCount
		for index := range 4 * maxOpenCount {
			files := f.store.NewLog(fmt.Sprintf("/log-%d", index)).files
			go func() {
				assert.ErrorIs(t, files.useFile(0, f.fileSystem.Open, nil), fs.ErrNotExist)
				assert.NoError(t, files.useFile(0, files.openOrCreate, func(vfs.File) error { return <-proceed }))
			}()
		}
		for range 4 * maxOpenCount {
			synctest.Wait()
			require.Equal(t, maxOpenCount, f.fileSystem.CountOpenFiles())
			proceed <- nil
		}
	})
}
