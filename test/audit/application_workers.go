package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/test/audit/client"
)

// maxWorkerPause exceeds the session timeout of the drivers, 6 s, and their transaction timeout, 10 s.
const maxWorkerPause = 14 * time.Second

// worker is a process of an application, which is started again whenever it exits.
type worker struct {
	*application
	transactionalID string
	process         atomic.Pointer[os.Process]
}

func (a *application) startWorkers(w *workers) {
	workerCount := 2
	if a.name == "flink" { // one process runs the whole job
		workerCount = 1
	}
	for index := range workerCount {
		started := &worker{application: a, transactionalID: fmt.Sprint(a.name, "-", index)}
		a.workers = append(a.workers, started)
		w.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := started.runProcess(stop); err != nil && stop.Err() == nil {
					a.run.countError("worker of "+a.name, err)
				}
			}
		})
	}
}

func (w *worker) runProcess(ctx context.Context) error {
	r, stateDirectory := w.run, w.run.testbed.getPath("workers")
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(r.testbed.getPath("workers", w.transactionalID+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	fmt.Fprintln(logFile, "the process starts at", r.getTime())
	command := client.NewWorkerCommand(ctx, w.name, r.ClientsDirectory, stateDirectory, client.Options{
		Endpoint: w.endpoint, Topic: w.getInputTopic(), TransactionalID: w.transactionalID, Zone: r.chooseZone(),
		UsesConsumerProtocol: r.HasConsumerProtocol && rand.IntN(2) == 0,
	})
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	w.process.Store(command.Process)
	return command.Wait()
}

// disturbWorkers calls disturb for one process of each application, at a random time of the round.
func (i *injection) disturbWorkers(name string, disturb func(process *os.Process, random *rand.Rand) error) error {
	errs := make([]error, len(i.applications))
	var disturbing sync.WaitGroup
	for index, a := range i.applications {
		target, delay, random := a.workers[i.random.IntN(len(a.workers))], i.chooseDuration(), rand.New(rand.NewPCG(i.random.Uint64(), 0))
		disturbing.Go(func() {
			wakeup.Sleep(i.ctx, delay)
			if process := target.process.Load(); process != nil {
				if errs[index] = disturb(process, random); errs[index] == nil {
					i.addCount("application "+a.name+": "+name, 1)
				}
			}
		})
	}
	disturbing.Wait()
	return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, os.ErrProcessDone) })...)
}

func (i *injection) killWorkers() error {
	return i.disturbWorkers("kills", func(process *os.Process, _ *rand.Rand) error { return process.Kill() })
}

func (i *injection) pauseWorkers() error {
	return i.disturbWorkers("pauses", func(process *os.Process, random *rand.Rand) error {
		if err := process.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		wakeup.Sleep(i.ctx, time.Duration(random.Int64N(int64(maxWorkerPause))))
		return process.Signal(syscall.SIGCONT)
	})
}
