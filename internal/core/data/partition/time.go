package partition

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// advanceClock applies the time of a command, and returns the time to store with the command's effects.
func (m *Machine) advanceClock(commandMillis int64) (storedMillis int64) {
	if time.UnixMilli(commandMillis).IsZero() {
		return statemachine.UnknownMillis
	}
	nowMillis := max(m.attributes.clockMillis, commandMillis)
	if !m.isDryRun() {
		m.log.SetUnknownAppendTimes(nowMillis)
	}
	m.producers.setUnknownAppendTimes(nowMillis)
	m.producers.idle.setUnknownAppendTimes(nowMillis)
	if nowMillis > m.attributes.clockMillis {
		m.attributes.clockMillis = nowMillis
		m.producers.evictExpired(nowMillis, m.hasOpenTransaction)
	}
	m.transactions.AdvanceTime(nowMillis)
	return nowMillis
}

// needsTime reports whether advanceClock(nowMillis) would change more than the replicated time.
func (m *Machine) needsTime(nowMillis int64) bool {
	return m.log.HasUnknownAppendTime() || m.producers.hasUnknownAppendTime() || m.producers.hasExpired(nowMillis) ||
		m.producers.idle.hasUnknownAppendTime() || m.producers.idle.hasExpired(nowMillis) || m.transactions.NeedsTime(nowMillis)
}

// hasUnknownAppendTime checks only the most recently used producer: unknown times are a suffix of the list.
func (l *producerList) hasUnknownAppendTime() bool {
	return l.slots != nil && l.slots[l.slots[sentinelSlot].older].lastAppendMillis == statemachine.UnknownMillis
}

func (l *producerList) setUnknownAppendTimes(nowMillis int64) {
	if !l.hasUnknownAppendTime() {
		return
	}
	for slot := l.slots[sentinelSlot].older; l.slots[slot].lastAppendMillis == statemachine.UnknownMillis; slot = l.slots[slot].older {
		l.slots[slot].lastAppendMillis = nowMillis
	}
}
