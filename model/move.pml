/* Membership change: move.go. A removed replica is never deleted and keeps running. */

#define ADDED_BY(version) (version == 1 -> ADD_1 : ADD_2)
#define REMOVED_BY(version) (version == 1 -> REMOVE_1 : REMOVE_2)

/* The controller opens a move once the previous one has a committed outcome. */
#define OPEN_VERSION (entry[committed_entry].move_version + (entry[committed_entry].move_outcome != MOVE_OPEN))
#define LATEST(k) entry[election[k].last_entry]

/* The leader knows any version that has been opened. */
#define CAN_ADVANCE_MOVE(r, k, version) (CAN_APPEND(r) && version <= OPEN_VERSION && IS_SERVING(k) && \
  (IS_IN(r, LATEST(k).voters) || !HAS_RULE(LEADER_STAYS_MEMBER)) && \
  (LATEST(k).configuration_entry <= election[k].commit_entry || !HAS_RULE(ONE_UNCOMMITTED_CONFIGURATION)) && \
  (version > LATEST(k).move_version || version == LATEST(k).move_version && LATEST(k).move_outcome == MOVE_OPEN))

hidden byte added_voter, next_voters, is_learner_ready;

inline advance_move(r, k, version, is_aborting) {
  added_voter = ADDED_BY(version) & ~LATEST(k).voters;
  next_voters = (LATEST(k).voters & ~REMOVED_BY(version)) | added_voter;
  is_learner_ready = true;
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(IS_IN(peer, added_voter & LATEST(k).learners)) is_learner_ready = (SESSION_OF(peer, k).answer == UNFLAGGED) END
  }
  WHEN(is_aborting || is_learner_ready)
    append_entry(r, k);
    LATEST(k).configuration_entry = election[k].last_entry;
    if
    :: LATEST(k).outgoing_voters != 0 ->
      WITNESS(LATER_LEADER_COMPLETES_MOVE, entry[entry[previous_entry].configuration_entry].term < election[k].term);
      LATEST(k).outgoing_voters = 0;
      LATEST(k).move_outcome = MOVE_COMPLETED
    :: else ->
      LATEST(k).move_version = version;
      LATEST(k).move_outcome = (is_aborting || next_voters == 0 -> MOVE_ABORTED : MOVE_OPEN);
      LATEST(k).learners = (LATEST(k).move_outcome == MOVE_OPEN -> added_voter & ~LATEST(k).learners : 0);
      WHEN(LATEST(k).move_outcome == MOVE_OPEN && LATEST(k).learners == 0)
        LATEST(k).outgoing_voters = LATEST(k).voters;
        LATEST(k).voters = next_voters
      END
    fi;
    printf("  with the bit sets: voters %d, outgoing voters %d, learners %d\n",
      LATEST(k).voters, LATEST(k).outgoing_voters, LATEST(k).learners);
    for (peer : 0 .. REPLICAS - 1) {
      WHEN(IS_IN(peer, LATEST(k).learners)) open_session(peer, k) END
    }
  END
}
