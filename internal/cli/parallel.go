package cli

import (
	"runtime"
	"sync"
)

const (
	// minPartLength elements of JSON take longer than the start of a goroutine.
	minPartLength = 32
	maxPartCount  = 8
)

// processParts divides elements into at most maxPartCount consecutive parts, and returns when process has run for each.
func processParts[Element any](elements []Element, process func(partIndex int, part []Element)) {
	partCount := max(min(len(elements)/minPartLength, runtime.GOMAXPROCS(0), maxPartCount), 1)
	var running sync.WaitGroup
	for index := 1; index < partCount; index++ {
		running.Go(func() { process(index, elements[index*len(elements)/partCount:(index+1)*len(elements)/partCount]) })
	}
	process(0, elements[:len(elements)/partCount])
	running.Wait()
}
