package cli

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const (
	// progressDelay hides the waits and retries of a command that finishes quickly.
	progressDelay        = time.Second
	progressLineInterval = 5 * time.Second
	progressBarWidth     = 14
)

// progressDisplay shows the state of a wait. It is not safe for concurrent use, and
// nothing else may write to its output before Close.
type progressDisplay interface {
	Update(admin.Progress)
	PrintWarning(text string)
	Close()
}

// newProgressDisplay returns a bar if output is a terminal, and otherwise occasional lines.
func newProgressDisplay(output io.Writer) progressDisplay {
	startTime := time.Now()
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		return &progressBar{output: output, startTime: startTime}
	}
	return &progressLines{output: output, startTime: startTime, nextLineTime: startTime.Add(progressDelay)}
}

func formatElapsedTime(startTime time.Time) string {
	return time.Since(startTime).Truncate(time.Second).String()
}

// formatProgress puts the bytes first, because a bar truncates the text.
func formatProgress(progress admin.Progress) string {
	if progress.Copy.RemainingBytes == 0 {
		return escapeText(progress.Summary)
	}
	return formatCopyProgress(progress.Copy) + "; " + escapeText(progress.Summary)
}

func printWarning(output io.Writer, text string) {
	fmt.Fprintf(output, "warning: %s\n", escapeText(text))
}

type progressLines struct {
	output                  io.Writer
	startTime, nextLineTime time.Time
}

func (p *progressLines) Update(progress admin.Progress) {
	if now := time.Now(); !now.Before(p.nextLineTime) {
		p.nextLineTime = now.Add(progressLineInterval)
		fmt.Fprintf(p.output, "[%s] %s\n", formatElapsedTime(p.startTime), formatProgress(progress))
	}
}

func (p *progressLines) PrintWarning(text string) { printWarning(p.output, text) }

func (*progressLines) Close() {}

// progressBar appears at the first Update after progressDelay, and Close erases it.
type progressBar struct {
	output    io.Writer
	startTime time.Time
	summary   atomic.Pointer[string] // read by the rendering goroutine
	container *mpb.Progress
	bar       *mpb.Bar
}

func (p *progressBar) Update(progress admin.Progress) {
	if time.Since(p.startTime) < progressDelay {
		return
	}
	p.summary.Store(new(formatProgress(progress)))
	if p.bar == nil {
		p.container = mpb.New(mpb.WithOutput(p.output))
		p.bar = p.container.AddBar(0,
			mpb.BarWidth(progressBarWidth),
			mpb.PrependDecorators(decor.Any(func(decor.Statistics) string { return formatElapsedTime(p.startTime) })),
			mpb.AppendDecorators(decor.Any(func(statistics decor.Statistics) string {
				// A long summary is truncated, because it would displace the bar and its padding.
				return fmt.Sprintf("%.*s", max(statistics.AvailableWidth-progressBarWidth-2, 0), *p.summary.Load())
			})),
		)
	}
	completed, total := int64(progress.CompletedCount), int64(progress.TotalCount)
	if progress.Copy.TotalBytes > 0 {
		completed, total = progress.Copy.TotalBytes-progress.Copy.RemainingBytes, progress.Copy.TotalBytes
	}
	p.bar.SetTotal(total, false)
	p.bar.SetCurrent(completed)
}

// PrintWarning erases the bar, which the next Update draws again.
func (p *progressBar) PrintWarning(text string) {
	p.Close()
	printWarning(p.output, text)
}

func (p *progressBar) Close() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
		p.bar = nil
	}
}
