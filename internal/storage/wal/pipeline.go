package wal

import (
	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/storage/vfs"
)

var (
	pipelineDepth = vfs.GetExperiment("PIPE", 0)
	usesDataSync  = vfs.GetExperiment("DSYNC", 0) == 1
	padsExtension = vfs.GetExperiment("PAD", 0) == 1
	isBuffered    = vfs.GetExperiment("WALBUF", 0) == 1
)

// pipeline commits up to pipelineDepth frames at a time. Each starts at a page boundary, because
// concurrent direct writes cannot share a page. Replay does not support that yet.
type pipeline struct {
	buffers      chan []byte
	commits      chan func()
	lastFinished chan struct{}
	end          Position
}

func (w *writer) startPipeline() {
	p := &w.pipeline
	p.buffers, p.commits, p.lastFinished, p.end = make(chan []byte, pipelineDepth), make(chan func(), pipelineDepth), make(chan struct{}), w.end
	close(p.lastFinished)
	for range pipelineDepth {
		p.buffers <- make([]byte, outputBytes)
		go func() {
			for commit := range p.commits {
				commit()
			}
		}()
	}
}

// startFrame returns before the frame is durable. Frames are reported in order.
func (w *writer) startFrame(buffer []byte, payload [][]byte, replayStart Position) error {
	p := &w.pipeline
	header := frameHeader{position: p.end, bootID: w.config.BootID, version: formatVersion}
	for _, part := range payload {
		header.payloadBytes += uint64(len(part))
		header.payloadChecksum = codec.ExtendChecksum(header.payloadChecksum, part)
	}
	header.replayStart, p.end = min(replayStart, header.getEnd()), header.getEnd()
	if !w.file.hasSpace(header.getFrameBytes() + vfs.PageBytes) {
		<-p.lastFinished
		if err := w.switchFile(); err != nil {
			return err
		}
	}
	file, previous, finished := w.file, p.lastFinished, make(chan struct{})
	buffer = appendHeader(buffer[:0], file.id.salt, header)
	for _, part := range payload {
		buffer = append(buffer, part...)
	}
	buffer = append(buffer, zeros[:-len(buffer)&(vfs.PageBytes-1)]...)
	offset := file.offset + -file.offset&(vfs.PageBytes-1)
	file.offset, p.lastFinished = offset+int64(len(buffer)), finished
	file.sizeBytes = max(file.sizeBytes, file.offset)
	p.commits <- func() {
		err := file.writeAndSync(buffer, offset)
		<-previous
		if err != nil {
			w.config.OnFailure(err)
			return
		}
		w.mutex.Lock()
		w.end = header.getEnd()
		w.mutex.Unlock()
		w.config.OnDurable(header.getEnd())
		close(finished)
		p.buffers <- buffer
	}
	if w.canRecycleFile(replayStart) {
		<-finished
	}
	return nil
}

func (f *logFile) writeAndSync(data []byte, offset int64) error {
	const dataSyncFlag = 2
	if usesDataSync {
		return f.File.(vfs.ExperimentalFile).WriteWithFlags(data, offset, dataSyncFlag)
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

func (f *logFile) BypassCache() {
	if !isBuffered {
		f.File.BypassCache()
	}
}
