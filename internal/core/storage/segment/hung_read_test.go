package segment

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

const hangDuration = time.Hour

// runWithHungLog passes two logs of one store to test, on a fake clock. Each read of hung lasts until hangDuration has passed.
func runWithHungLog(t *testing.T, test func(t *testing.T, hung, intact *Log)) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, scheduler := vfstest.New(), ossched.System{}
		config := Config{FS: fileSystem, FileQueue: scheduler.NewQueue("files"), ReadQueue: scheduler.NewReadQueue("reads"), Logger: slog.New(slog.DiscardHandler)}
		defer config.FileQueue.Close()
		defer config.ReadQueue.Close()
		store := NewStore(config)
		hung, intact := store.NewLog("/hung"), store.NewLog("/intact")
		for _, log := range []*Log{hung, intact} {
			log.Append(encodeBatch(10_000), 1, 0)
			log.Roll()
		}
		time.Sleep(3 * flushInterval)
		endTime := time.Now().Add(hangDuration)
		fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationRead && strings.HasPrefix(path, "/hung") {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
		defer time.Sleep(2 * hangDuration)
		test(t, hung, intact)
	})
}

func TestHungReadsKeepNoPermit(t *testing.T) {
	for name, read := range map[string]func(*Log) error{
		"timestamp search": func(log *Log) error {
			_, _, err := log.FindOffsetByTime(0)
			return err
		},
		"index scan": func(log *Log) error {
			_, err := log.newReader(aroundDamage, &log.layout, log.layout.getSegment(0)).rebuildIndex()
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHungLog(t, func(t *testing.T, hung, intact *Log) {
				for range maxTimeSearchCount {
					go func() { _ = read(hung) }()
				}
				synctest.Wait()
				startTime := time.Now()
				require.NoError(t, read(intact))
				require.NoError(t, read(intact))
				require.Equal(t, sched.HungReadTimeout, time.Since(startTime))
			})
		})
	}
}

func TestRetryOfAHungReadFailsUntilThatReturns(t *testing.T) {
	runWithHungLog(t, func(t *testing.T, hung, _ *Log) {
		read := func() error { return hung.ReadFile(formatFileName(0), 0, make([]byte, vfs.PageBytes)) }
		go func() { _ = read() }()
		time.Sleep(overlapTimeout)
		require.ErrorIs(t, read(), errcode.ErrUnavailable)
		time.Sleep(hangDuration)
		require.NoError(t, read())
		require.Zero(t, hung.files.store.GetStats().CorruptionCount)
	})
}

func TestHungIndexReadOfRetentionDelaysNoWrite(t *testing.T) {
	runWithHungLog(t, func(t *testing.T, hung, intact *Log) {
		require.Zero(t, hung.FindOffsetBySize(hung.layout.closedBatchBytes/2, 0))
		intact.Append(encodeBatch(1), 1, 0)
		time.Sleep(3 * flushInterval)
		require.True(t, hung.isRetentionIndexLoading.Load())
		require.Zero(t, intact.files.store.GetUnwrittenBytes())
	})
}

func TestHungDirectReadKeepsNoPermitWhileTheOtherIsBusy(t *testing.T) {
	runWithHungLog(t, func(t *testing.T, hung, intact *Log) {
		hung.files.store.config.FS.(*vfstest.FS).SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationRead {
				time.Sleep(map[string]time.Duration{hung.files.getPath(fileKey{baseOffset: 0}): hangDuration, intact.files.getPath(fileKey{baseOffset: 0}): time.Second}[path])
			}
			return nil
		})
		read := func(log *Log) error {
			buffer := acquireScratch()
			defer buffer.release()
			_, err := log.files.readDirect(fileKey{}, 0, vfs.PageBytes, buffer)
			return err
		}
		go func() { _ = read(hung) }()
		for range 2 * sched.HungReadTimeout / time.Second {
			require.NoError(t, read(intact))
		}
		startTime, results := time.Now(), make(chan error)
		for range maxDirectReadCount {
			go func() { results <- read(intact) }()
		}
		for range maxDirectReadCount {
			require.NoError(t, <-results)
		}
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
