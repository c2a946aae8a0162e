/* The properties of a state. Those of a step are next to that step. */

hidden byte earlier, later, holders, candidate, absent_voter, remaining_replicas, is_electable;

#define HAS_WON(k) (election[k].phase == ELECTED || election[k].first_entry != 0)
#define COMMITTED entry[committed_entry]

inline check_leaders() {
  for (earlier : 0 .. election_count - 1) {
    for (later : 0 .. election_count - 1) {
      WHEN(earlier != later && HAS_WON(earlier) && HAS_WON(later))
        CHECK(ONE_LEADER_PER_TERM, election[earlier].term != election[later].term);
        CHECK(LEADER_COMPLETENESS, election[earlier].term >= election[later].term ||
          HAS_ENTRY(election[later].last_entry, election[earlier].commit_entry))
      END
    }
  }
}

#define IS_MAJORITY(set, half) (half == 0 || 2 * COUNT(set & half) > COUNT(half))

/* A replica with an old disk counts as a holder until it recovers, and then it must be one. */
inline check_disks() {
  holders = COPIED_VOTERS;
  for (peer : 0 .. REPLICAS - 1) {
    CHECK(EMPTY_IS_RECOVERING, MEMORY(peer).last_entry != EMPTY_LOG || MEMORY(peer).is_recovering);
    WHEN(HAS_ENTRY(DISK(peer).last_entry, committed_entry) || replica[peer].has_old_disk)
      holders = holders | BIT(peer)
    END
  }
  CHECK(COMMITTED_ON_MAJORITY, IS_MAJORITY(holders, COMMITTED.voters) && IS_MAJORITY(holders, COMMITTED.outgoing_voters))
}

/* Decides whether remaining_replicas can elect one of them in a new term. */
inline compute_electable(is_after_power_loss) {
  is_electable = false;
  for (candidate : 0 .. REPLICAS - 1) {
    WHEN(!is_electable && IS_IN(candidate, remaining_replicas) && IS_VOTER(candidate, DISK(candidate).last_entry))
      for (peer : 0 .. REPLICAS - 1) {
        compute_answer(peer, DISK(candidate).last_entry);
        answers[peer] = (IS_IN(peer, remaining_replicas) && IS_AT_LEAST(DISK(candidate).last_entry, DISK(peer).last_entry) ->
          (is_after_power_loss -> FLAGGED : new_answer) : NO_ANSWER)
      }
      compute_quorum(DISK(candidate).last_entry, FLAG_IN_ELECTIONS);
      is_electable = has_quorum
    END
  }
}

/* The controller may have deleted any replica that the committed configuration excludes. */
inline check_electable() {
  remaining_replicas = ALL_VOTERS(committed_entry) | COMMITTED.learners;
  compute_electable(true);
  CHECK(ELECTABLE, is_electable);
  WHEN(INITIAL_SHUTDOWNS == VOTERS && SHUTDOWNS + RESTARTS + ROLLBACKS == 0)
    for (absent_voter : 0 .. REPLICAS - 1) {
      remaining_replicas = ALL_VOTERS(committed_entry) & ~BIT(absent_voter);
      compute_electable(false);
      CHECK(ELECTABLE_WITHOUT_ONE, is_electable)
    }
  END
}

hidden byte recovered_count, untouched_count;

inline check_witnesses() {
  WITNESS(LAST_MOVE_COMPLETES, COMMITTED.move_version == MOVES && COMMITTED.move_outcome == MOVE_COMPLETED &&
    COMMITTED.voters == ((INITIAL_VOTERS | ADD_1 | ADD_2) & ~(REMOVE_1 | REMOVE_2)));
  WITNESS(MOVE_ABORTS, COMMITTED.move_outcome == MOVE_ABORTED);
  recovered_count = 0; untouched_count = 0;
  for (peer : 0 .. REPLICAS - 1) {
    recovered_count = recovered_count + !MEMORY(peer).is_recovering;
    untouched_count = untouched_count + (MEMORY(peer).term == 1)
  }
  WITNESS(RECOVERY_WITHOUT_ONE, INITIAL_SHUTDOWNS == VOTERS && recovered_count == VOTERS - 1 && untouched_count == 1)
}

inline check_state() {
  check_leaders();
  check_disks();
  check_electable();
  check_witnesses()
}
