package repair

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const freeingInterval = time.Second

// scheduleFreeing starts a cycle that ends when the service closes.
func (s *Service) scheduleFreeing() {
	if !s.isClosed {
		s.config.Loop.PostAfter(sched.GetAlignedDelay(s.config.Loop.Now(), freeingInterval), s.freeExpiredBytes)
	}
}

func (s *Service) freeExpiredBytes() {
	if s.isClosed || !s.config.MayFreeExpiredBytes() {
		s.scheduleFreeing()
		return
	}
	statuses := s.config.Host.ListStatuses()
	s.freeingPool.Run(func() (err error) {
		for _, status := range statuses {
			if editor, isEditor := status.Machine.(statemachine.FileEditor); isEditor {
				err = cmp.Or(err, s.freeReplicaBytes(editor))
			}
		}
		return err
	}, func(err error) {
		if err != nil {
			s.config.Logger.Warn("cannot free the expired part of a file", "error", err)
		}
		s.scheduleFreeing()
	})
}

// freeReplicaBytes skips an editor in which an earlier pass hangs. It runs off the loop.
func (s *Service) freeReplicaBytes(editor statemachine.FileEditor) error {
	if _, isRunning := s.freeingEditors.LoadOrStore(editor, nil); isRunning {
		return nil
	}
	defer s.freeingEditors.Delete(editor)
	return editor.FreeExpiredBytes()
}
