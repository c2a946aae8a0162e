/* One ReadIndex round: read.go. */

byte read_election = NO_ELECTION;
bit is_read_stale; /* a later term had a commit before the round started */

#define IS_OUTDATED(k) (!HAS_ENTRY(election[k].commit_entry, committed_entry))

/* Only the read of an outdated leader can be wrong, so the others run only for the witness. */
#define CAN_START_READ(r, k) (READS && read_election == NO_ELECTION && IS_IN_PHASE(r, LEADER) && IS_SERVING(k) && \
  (IS_OUTDATED(k) || target_assertion == READ_CONFIRMED))

inline start_read(r, k) {
  printf("replica %d starts a read round\n", label[r]);
  read_election = k;
  is_read_stale = IS_OUTDATED(k)
}

/* The leader's own answer is an echo too. An echo keeps counting after its session ends. */
#define CAN_ECHO_READ(r, k) (READS && read_election == k && election[k].phase == LEADER && CAN_RECEIVE(r, k))

inline echo_read(r, k) {
  printf("replica %d echoes the read round\n", label[r]);
  observe_term(r, election[k].term);
  compute_answer(r, election[k].last_entry);
  WHEN(new_answer == UNFLAGGED || !HAS_RULE(NO_UNANIMOUS_READ))
    replica[r].read_answer = MAX(replica[r].read_answer, new_answer)
  END;
  for (voter : 0 .. REPLICAS - 1) { answers[voter] = replica[voter].read_answer }
  compute_quorum(election[k].last_entry, FLAG_IN_READS);
  WHEN(has_quorum || !HAS_RULE(READ_CONFIRMATION))
    CHECK(LINEARIZABLE_READ, !is_read_stale);
    WITNESS(READ_CONFIRMED, true)
  END
}
