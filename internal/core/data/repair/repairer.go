package repair

import (
	"errors"
	"io/fs"
	"math/bits"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// maxDamagedFiles bounds the backlog. Beyond it the oldest report is dropped, and
	// the next read or scrub of that file repeats it.
	maxDamagedFiles = 4096
	// reservedBytesPerSecond checks the largest segment in half a second. A consumer may wait for that.
	reservedBytesPerSecond = 128 << 20

	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// minWarningFailureCount is the number of consecutive failures that causes a warning.
	minWarningFailureCount = 8
	// maxIneffectiveWrites is the number of failed or lost writes to one file that
	// marks the disk as faulty.
	maxIneffectiveWrites = 3
)

// damagedFile is the repair of one file. It consists of passes over all chunks, and
// ends with the first pass that finds no damage.
type damagedFile struct {
	groupID identity.GroupID
	name    string
	machine statemachine.Machine

	sizeBytes int64 // at the start of the pass
	// pendingOffsets holds the chunks that the pass has yet to verify or overwrite.
	pendingOffsets []int64
	isPassClean    bool
	dirtyPassCount int
	source         identity.Member // supplied the last chunk

	// stepDeadline is zero between two steps. After it, the steps of other files no longer wait for the running one.
	stepDeadline     time.Time
	retryAt          time.Time
	failureCount     uint // since the last overwritten chunk
	failedWriteCount int  // likewise
}

func (f *damagedFile) isStepRunning() bool { return !f.stepDeadline.IsZero() }

// repairer works on one chunk at a time, not counting those whose read may have hung.
type repairer struct {
	*Service
	// files is ordered by the latest report. The last goes first, so a file that a
	// client keeps asking for overtakes those that the scrub has found.
	files   []*damagedFile
	trigger *sched.Trigger
	limiter pacing.Limiter
}

func newRepairer(service *Service) *repairer {
	r := &repairer{Service: service}
	r.trigger = sched.NewTrigger(service.config.Loop, r.startStep)
	return r
}

func (r *repairer) addFile(groupID identity.GroupID, name string) {
	status, _ := r.config.Host.GetStatus(groupID)
	if _, isRepairable := status.Machine.(statemachine.FileEditor); !isRepairable {
		return
	}
	file := &damagedFile{groupID: groupID, name: name, machine: status.Machine}
	isSame := func(other *damagedFile) bool { return other.machine == status.Machine && other.name == name }
	if index := slices.IndexFunc(r.files, isSame); index >= 0 {
		file = r.files[index]
		r.removeFile(file)
	} else if len(r.files) == maxDamagedFiles {
		r.removeFile(r.files[0])
	}
	r.files = append(r.files, file)
	r.trigger.Schedule()
}

func (r *repairer) removeFile(file *damagedFile) {
	r.files = slices.DeleteFunc(r.files, func(other *damagedFile) bool { return other == file })
}

func (r *repairer) hasIneffectiveWrites() bool {
	return slices.ContainsFunc(r.files, func(file *damagedFile) bool {
		return file.failedWriteCount >= maxIneffectiveWrites || file.dirtyPassCount > maxIneffectiveWrites
	})
}

// startStep advances the first file that is due. Every step ends with finishStep.
func (r *repairer) startStep() {
	if len(r.files) == 0 {
		return
	}
	now, delay := r.config.Loop.Now(), maxRetryDelay
	pause := r.limiter.GetPause(now)
	for _, file := range r.files {
		if file.isStepRunning() {
			if len(r.files) == 1 {
				return
			}
			pause = max(pause, file.stepDeadline.Sub(now))
		}
	}
	if pause > 0 {
		r.trigger.ScheduleAfter(pause)
		return
	}
	for _, file := range slices.Backward(r.files) {
		if file.isStepRunning() {
			continue
		}
		if !file.retryAt.After(now) {
			if file.stepDeadline = now.Add(sched.HungReadTimeout); len(r.files) > 1 {
				r.trigger.ScheduleAfter(sched.HungReadTimeout)
			}
			r.advanceFile(file)
			return
		}
		delay = min(delay, file.retryAt.Sub(now))
	}
	r.trigger.ScheduleAfter(delay)
}

func (r *repairer) finishStep(file *damagedFile) {
	file.stepDeadline = time.Time{}
	r.trigger.Schedule()
}

func (r *repairer) finishFile(file *damagedFile) {
	r.removeFile(file)
	r.finishStep(file)
}

func (r *repairer) advanceFile(file *damagedFile) {
	switch status, _ := r.config.Host.GetStatus(file.groupID); {
	case status.Machine != file.machine: // the replica was deleted
		r.finishFile(file)
	case len(file.pendingOffsets) > 0:
		r.verifyChunk(file, status)
	case !file.isPassClean:
		r.startPass(file)
	default:
		if file.dirtyPassCount > 0 {
			r.stats.RepairedFileCount++
			r.config.Logger.Info("repaired a damaged file", "group_id", file.groupID, "file", file.name)
		}
		r.finishFile(file)
	}
}

// startPass orders the chunks from last to first, because a damaged index at the end
// of a file makes all others fail too.
func (r *repairer) startPass(file *damagedFile) {
	r.listFiles(file.machine, func(files []statemachine.File) {
		index := slices.IndexFunc(files, func(listed statemachine.File) bool { return listed.Name == file.name })
		if index < 0 {
			r.finishFile(file)
			return
		}
		file.sizeBytes, file.isPassClean = files[index].SizeBytes, true
		for offset := int64(0); offset < file.sizeBytes; offset += r.config.ChunkBytes {
			file.pendingOffsets = append(file.pendingOffsets, offset)
		}
		slices.Reverse(file.pendingOffsets)
		r.finishStep(file)
	})
}

func (r *repairer) verifyChunk(file *damagedFile, status replica.Status) {
	offset := file.pendingOffsets[0]
	chunk := chunkRequest{GroupID: file.groupID, FileName: file.name, Offset: offset, SizeBytes: min(r.config.ChunkBytes, file.sizeBytes-offset)}
	r.runOnDisk(func() error { return file.machine.ReadFile(file.name, offset, make([]byte, chunk.SizeBytes)) }, func(err error) {
		r.limiter.ChargeStep(chunk.SizeBytes, reservedBytesPerSecond, r.config.Host.ObserveTransfer, r.config.Loop.Now())
		switch {
		case err == nil:
			r.completeChunk(file)
		case errors.Is(err, codec.ErrCorruption):
			r.replaceChunk(file, chunk, r.listSources(status, file.source))
		case errors.Is(err, fs.ErrNotExist): // retention has deleted the file
			r.finishFile(file)
		default:
			r.deferChunk(file, err)
		}
	})
}

func (r *repairer) replaceChunk(file *damagedFile, chunk chunkRequest, sources []identity.Member) {
	file.isPassClean = false
	timeout := computeBackoff(minFetchTimeout, maxFetchTimeout, file.failureCount)
	r.fetchChunk(chunk, sources, timeout, func(data []byte, source identity.Member, err error) {
		if err != nil {
			r.mergeChunk(file, chunk, sources, timeout, err)
			return
		}
		file.source = source
		editor := file.machine.(statemachine.FileEditor)
		r.runOnDisk(func() error { return editor.RepairFile(file.name, chunk.Offset, data) }, func(err error) {
			if err != nil {
				file.failedWriteCount++
				r.deferChunk(file, err)
				return
			}
			r.stats.RepairedBytes += uint64(len(data))
			file.failureCount, file.failedWriteCount = 0, 0
			r.completeChunk(file)
		})
	})
}

func (r *repairer) completeChunk(file *damagedFile) {
	file.pendingOffsets = file.pendingOffsets[1:]
	if len(file.pendingOffsets) == 0 && !file.isPassClean {
		r.delayFile(file, uint(file.dirtyPassCount)) // the disk may lose every write
		file.dirtyPassCount++
	}
	r.finishStep(file)
}

// deferChunk retries a chunk after the file's others, for which a source may exist.
func (r *repairer) deferChunk(file *damagedFile, cause error) {
	offset := file.pendingOffsets[0]
	file.pendingOffsets = append(file.pendingOffsets[1:], offset)
	r.delayFile(file, file.failureCount)
	r.stats.FailedChunkCount++
	file.failureCount++
	// Warning at powers of two only limits the rate.
	if file.failureCount >= minWarningFailureCount && bits.OnesCount(file.failureCount) == 1 {
		r.config.Logger.Warn("cannot repair a damaged file yet", "group_id", file.groupID, "file", file.name,
			"byte_offset", offset, "failure_count", file.failureCount, "error", cause)
	}
	r.finishStep(file)
}

func (r *repairer) delayFile(file *damagedFile, attemptCount uint) {
	file.retryAt = r.config.Loop.Now().Add(computeBackoff(minRetryDelay, maxRetryDelay, attemptCount))
}

// computeBackoff returns initial, doubled for each attempt up to limit.
func computeBackoff(initial, limit time.Duration, attemptCount uint) time.Duration {
	const maxDoublings = 16 // reaches every limit, without overflow
	return min(initial<<min(attemptCount, maxDoublings), limit)
}
