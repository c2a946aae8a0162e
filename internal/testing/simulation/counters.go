package simulation

// counter is an index into counterNames.
type counter int

// counterNames is complete once the package is initialized.
var counterNames []string

func newCounter(name string) counter {
	counterNames = append(counterNames, name)
	return counter(len(counterNames) - 1)
}

// Faults and churn operations have their counters in faultKinds and churnOperations.
var (
	countLostMessage       = newCounter("fault.message_lost")
	countDuplicatedMessage = newCounter("fault.message_duplicated")
	countDelayedMessage    = newCounter("fault.message_delayed")
	countLaterProcess      = newCounter("fault.message_to_later_process")
	countLaterNode         = newCounter("fault.message_from_later_node")

	countAcknowledgement = newCounter("checked.acknowledgement")
	countCommit          = newCounter("checked.committed_entry")
	countRead            = newCounter("checked.linearizable_read")
	countViewRead        = newCounter("checked.linearizable_view")
	countElection        = newCounter("checked.election")
	countCheckpoint      = newCounter("checked.durable_checkpoint")
	countRestart         = newCounter("checked.trusted_restart")

	countStaleRecipient = newCounter("stale.to_earlier_replica")
	countStaleBoot      = newCounter("stale.to_earlier_process")
	countStaleSender    = newCounter("stale.from_earlier_process")
	countStaleMember    = newCounter("stale.acknowledgement_of_former_member")
	countStaleSession   = newCounter("stale.acknowledgement_of_earlier_session")

	countCompletedMove      = newCounter("path.move_completed")
	countAbortedMove        = newCounter("path.move_aborted")
	countRepairMove         = newCounter("path.dead_node_repair_opened")
	countReplacedGroup      = newCounter("path.creating_group_discarded")
	countRetiredNode        = newCounter("path.node_retired")
	countJointElection      = newCounter("path.election_in_joint_configuration")
	countRecoveringElection = newCounter("path.election_of_recovering_replica")
	countTruncation         = newCounter("path.log_truncated")
	countInstallation       = newCounter("path.checkpoint_installed")
	countVoterInstallation  = newCounter("path.checkpoint_installed_over_log")
	countRecovery           = newCounter("path.recovered_from_lost_state")
	countRetention          = newCounter("path.retention_step")
	countDuplicateBatch     = newCounter("path.retry_deduplicated")
	countUnknownOutcome     = newCounter("path.append_outcome_unknown")
	countRefusal            = newCounter("path.append_refused")
	countDamagedRead        = newCounter("path.read_of_damaged_segment")
	countRejoin             = newCounter("path.provisional_node_id_discarded")
	countObsoleteStart      = newCounter("path.start_in_obsolete_small_configuration")
	countInterruptedStart   = newCounter("path.start_interrupted")
)

func (s *simulation) addCount(c counter) { s.counts[c]++ }

func (s *simulation) listCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(counterNames))
	for index, name := range counterNames {
		counts[name] = s.counts[index]
	}
	return counts
}
