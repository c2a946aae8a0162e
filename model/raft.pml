/*
 * A model of one group of internal/core/raft. This file lists the steps, which interleave in every
 * order. names.pml defines the properties, and journal/model-check.md the abstractions.
 */

#include "parameters.pml"
#include "names.pml"
#include "syntax.pml"
#include "state.pml"
#include "copy.pml"
#include "quorum.pml"
#include "disk.pml"
#include "election.pml"
#include "replication.pml"
#include "move.pml"
#include "read.pml"
#include "identity.pml"
#if USES_SHUTDOWNS
#include "shutdown.pml"
#endif
#include "properties.pml"
#include "reduction.pml"

hidden byte output_replica, output_election;

/* What follows every input: Group.TakeOutput. */
inline take_output() {
  for (output_replica : 0 .. REPLICAS - 1) {
    WHEN(!ASYNC_WRITES) sync_disk(output_replica) END
  }
  for (output_replica : 0 .. REPLICAS - 1) {
    output_election = replica[output_replica].own_election;
    WHEN(IS_IN_PHASE(output_replica, LEADER)) advance_leader(output_replica, output_election) END
  }
  reduce_state();
  update_fault_model()
}

#define OWN replica[self].own_election
#define IS_NEW_TERM(new_term) CAN_START_ELECTION(self, new_term)
#define IS_WAITING_FOR_NO_OP(r) (CAN_APPEND(self) && NEEDS_RECOVERY_ENTRY((r) % REPLICAS, OWN))
#define IS_NEXT_MOVE(version) CAN_ADVANCE_MOVE(self, OWN, version)
#define IS_CHECKPOINT(e) CAN_INSTALL(self, e)
#define IS_BACKUP(e) CAN_ROLL_BACK(self, e)

/* The steps that a replica takes by itself. Spin requires the skip after a final loop in a d_step. */
proctype Node(byte self) provided (!is_redundant) {
  do
  :: atomic {
      if
      :: SELECT(ELECTION_SLOTS + 1, IS_NEW_TERM); d_step { start_election(self, choice) }
      :: d_step { CAN_BECOME_LEADER(self) -> become_leader(self, OWN) }
      :: d_step { CAN_APPEND(self) && command_count < COMMANDS -> INCREMENT(command_count, COMMANDS); append_entry(self, OWN) }
      :: SELECT(REPLICAS, IS_WAITING_FOR_NO_OP); d_step { append_entry(self, OWN) }
#if MOVES > 0
      :: SELECT(MOVES + 1, IS_NEXT_MOVE);
        if
        :: d_step { advance_move(self, OWN, choice, false); skip }
        :: d_step { advance_move(self, OWN, choice, true); skip }
        fi
#endif
      :: d_step { CAN_START_READ(self, OWN) -> start_read(self, OWN) }
      :: SELECT(ENTRY_SLOTS, IS_CHECKPOINT); d_step { install_checkpoint(self, choice); skip }
      :: d_step { HAS_UNSYNCED_WRITE(self) -> printf("replica %d syncs\n", label[self]); sync_disk(self) }
      :: d_step { restart_count < RESTARTS -> INCREMENT(restart_count, RESTARTS); restart(self, false) }
      :: d_step { restart_count < RESTARTS -> INCREMENT(restart_count, RESTARTS); restart(self, true) }
      :: SELECT(ENTRY_SLOTS, IS_BACKUP); d_step { roll_back(self, choice) }
#if USES_SHUTDOWNS
      :: d_step { CAN_SHUT_DOWN(self) -> INCREMENT(shutdown_count, SHUTDOWNS); reboot_in_order(self) }
      :: d_step { CAN_BACK_UP(self) -> take_shutdown_backup(self) }
      :: d_step { CAN_RESTORE_SHUTDOWN_BACKUP(self) -> restore_shutdown_backup(self) }
#endif
      fi;
      d_step { take_output() }
    }
  od
}

#define IS_APPEND(e) CAN_ACCEPT_APPEND(self, source, e)
#define IS_RECIPIENT(r) CAN_END_RECOVERY(self, source, r)
#define IS_MATCH(e) CAN_DELAY_ACKNOWLEDGEMENT(self, source, e)

/* The messages between a replica and the candidate or leader of election source. */
proctype Link(byte self; byte source) provided (!is_redundant) {
  do
  :: atomic {
      if
      :: d_step { CAN_GRANT_VOTE(self, source) -> grant_vote(self, source); record_ballot(self, source) }
      :: SELECT(ENTRY_SLOTS, IS_APPEND); d_step { accept_append(self, source, choice) }
      :: SELECT(REPLICAS, IS_RECIPIENT); d_step { end_recovery(choice, source) }
      :: d_step {
          CAN_REPLACE_SESSION(self, source) ->
          printf("the leader of term %d starts a session with replica %d\n", election[source].term, label[self]);
          outdate_session(self, source);
          open_session(self, source)
        }
      :: d_step { CAN_ECHO_READ(self, source) -> echo_read(self, source) }
#if COPIES > 0
      :: d_step { CAN_LOSE_VOTER_LINK(self, source) -> SESSION_OF(self, source).answer = NO_ANSWER }
#endif
#if LATE_RESPONSE
      :: d_step { CAN_DELAY_VOTE(self, source) -> grant_vote(self, source); delay_response(self, source, EMPTY_LOG) }
      :: SELECT(ENTRY_SLOTS, IS_MATCH); d_step { delay_response(self, source, choice) }
      :: d_step { CAN_DELIVER_LATE_RESPONSE(self, source) -> deliver_late_response(self, source) }
#endif
      fi;
      d_step { take_output() }
    }
  od
}

proctype Monitor() {
  do
  :: d_step { check_state() }
  od
}

/* INITIAL_LEADER has committed INITIAL_ENTRY on all voters in term 1. */
inline create_group() {
  entry[EMPTY_LOG].prefix = BIT(EMPTY_LOG);
  entry[INITIAL_ENTRY].prefix = BIT(EMPTY_LOG) | BIT(INITIAL_ENTRY);
  entry[INITIAL_ENTRY].index = 1;
  entry[INITIAL_ENTRY].term = 1;
  entry[INITIAL_ENTRY].configuration_entry = INITIAL_ENTRY;
  entry[INITIAL_ENTRY].move_version = INITIAL_LEARNER;
  entry[INITIAL_ENTRY].move_outcome = (INITIAL_LEARNER -> MOVE_OPEN : MOVE_COMPLETED);
  entry[INITIAL_ENTRY].voters = INITIAL_VOTERS;
  entry[INITIAL_ENTRY].learners = (INITIAL_LEARNER -> ADD_1 : 0);
  entry_count = INITIAL_ENTRY + 1;
  committed_entry = INITIAL_ENTRY;

  election[0].phase = LEADER;
  election[0].term = 1;
  election[0].first_entry = INITIAL_ENTRY;
  election[0].last_entry = INITIAL_ENTRY;
  election[0].commit_entry = INITIAL_ENTRY;
  election_count = 1;
  highest_term = 1;

  for (peer : 0 .. REPLICAS - 1) {
    label[peer] = peer;
    replica[peer].own_election = (peer == INITIAL_LEADER -> 0 : NO_ELECTION);
    MEMORY(peer).vote = NO_ELECTION;
    MEMORY(peer).is_recovering = !IS_MEMBER(peer, INITIAL_ENTRY) || IS_COPY(peer);
    WHEN(IS_MEMBER(peer, INITIAL_ENTRY))
      MEMORY(peer).term = 1;
      MEMORY(peer).last_entry = INITIAL_ENTRY;
      WHEN(!IS_COPY(peer)) open_session(peer, 0) END
    END;
    sync_disk(peer);
#if INITIAL_SHUTDOWNS > 0
    WHEN(VOTERS - INITIAL_SHUTDOWNS <= REPLICA_ID(peer) && REPLICA_ID(peer) < VOTERS) reboot_in_order(peer) END
#endif
  }
}

init {
  byte number;
  atomic {
    d_step { read_environment(); create_group(); take_output() }
    for (number : 0 .. REPLICAS - 1) { run Node(number) }
    for (number : 0 .. REPLICAS * ELECTION_SLOTS - 1) { run Link(number % REPLICAS, number / REPLICAS) }
    run Monitor()
  }
}
