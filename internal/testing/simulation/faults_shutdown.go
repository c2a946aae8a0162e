package simulation

// injectShutdown ends the process with a shutdown record.
func injectShutdown(m *machine, record func()) {
	if m.isRunning() && m.canLose(lossOfProof) {
		record()
		m.shutDown(m.scheduleRestart)
	}
}

// shutDown exits in order with a shutdown record and backs that up. It then calls done,
// unless the process has ended otherwise. Sometimes the node is mistaken and no reboot follows.
func (m *machine) shutDown(done func()) {
	m.isUnproven = true
	m.process.Store.RecordShutdownOnClose()
	m.process.exitInOrder(func() {
		random := m.simulation.random
		if m.shutdownBackup == nil || drawBool(random, 0.3) {
			m.shutdownBackup = m.newBackup()
		}
		if drawBool(random, 0.7) {
			m.cutPower()
		}
		done()
	})
}

// injectOldShutdownRecords restores two disks at once, because it takes two to defeat all voters but one.
func injectOldShutdownRecords(m *machine, record func()) {
	m.restoreBackup(m.shutdownBackup, record)
	other := chooseOne(m.simulation.random, m.simulation.machines...)
	other.restoreBackup(other.shutdownBackup, record)
}
