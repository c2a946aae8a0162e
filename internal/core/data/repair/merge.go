package repair

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// mergeChunk repairs a chunk that no source has supplied. A checksum can cover several chunks,
// so each source may have refused it because of damage in another one.
func (r *repairer) mergeChunk(file *damagedFile, chunk chunkRequest, sources []identity.Member, timeout time.Duration, fetchErr error) {
	editor := file.machine.(statemachine.FileEditor)
	finish := func(err error) {
		if err != nil {
			r.deferChunk(file, fmt.Errorf("%w; %w", fetchErr, err))
			return
		}
		file.failureCount = 0
		r.completeChunk(file)
	}
	var start, end int64
	r.runOnDisk(func() (err error) {
		start, end, err = editor.PrepareMerge(file.name, chunk.Offset, chunk.Offset+chunk.SizeBytes)
		return err
	}, func(err error) {
		if err != nil || start == end {
			finish(err)
			return
		}
		request := chunkRequest{GroupID: file.groupID, FileName: file.name, Offset: start, SizeBytes: end - start, IsUnverified: true}
		var copies [][]byte
		sched.RunForEach(sources, func(_ int, source identity.Member, done func()) {
			r.fetchRange(request, source, timeout, nil, func(content []byte) {
				if content != nil {
					copies = append(copies, content)
				}
				done()
			})
		}, func() { r.runOnDisk(func() error { return editor.MergeCopies(file.name, start, end, copies) }, finish) })
	})
}

// fetchRange extends prefix to the size of request, chunk by chunk. After a failure, done receives nil.
func (s *Service) fetchRange(request chunkRequest, source identity.Member, timeout time.Duration, prefix []byte, done func([]byte)) {
	chunk := request
	chunk.Offset += int64(len(prefix))
	if chunk.SizeBytes = min(request.SizeBytes-int64(len(prefix)), s.config.ChunkBytes); chunk.SizeBytes == 0 {
		done(prefix)
		return
	}
	s.fetchChunk(chunk, []identity.Member{source}, timeout, func(data []byte, _ identity.Member, err error) {
		if err != nil {
			done(nil)
			return
		}
		s.fetchRange(request, source, timeout, append(prefix, data...), done)
	})
}
