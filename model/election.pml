/*
 * Elections: candidate.go and voter.go. A voter can start one at any time, which covers
 * timeouts, pre-vote, check-quorum and leader transfer.
 */

/* The replica may first have observed any term that exists. */
#define CAN_START_ELECTION(r, new_term) (election_count < ELECTION_SLOTS && \
  MEMORY(r).term < new_term && new_term <= highest_term + 1 && IS_VOTER(r, MEMORY(r).last_entry))

inline start_election(r, new_term) {
  printf("replica %d starts election %d in term %d\n", label[r], election_count, new_term);
  observe_term(r, new_term);
  highest_term = MAX(highest_term, new_term);
  MEMORY(r).vote = election_count;
  replica[r].own_election = election_count;
  election[election_count].phase = CANDIDATE;
  election[election_count].term = new_term;
  election[election_count].last_entry = MEMORY(r).last_entry;
  election[election_count].equal_votes = replica[r].past_elections | BIT(election_count);
  WHEN(!HAS_RULE(BOOT_IN_STORED_VOTE))
    replica[r].past_elections = election[election_count].equal_votes
  END;
  for (peer : 0 .. REPLICAS - 1) {
    SESSION_OF(peer, election_count).is_boot_current = IS_VOTER(peer, MEMORY(r).last_entry)
  }
  record_ballot(r, election_count);
  election_count++
}

#define CAN_GRANT_VOTE(r, k) (election[k].phase == CANDIDATE && \
  SESSION_OF(r, k).answer == NO_ANSWER && SESSION_OF(OTHER_PROCESS(r), k).answer == NO_ANSWER && \
  IS_VOTER(r, election[k].last_entry) && \
  (SESSION_OF(r, k).is_boot_current || !HAS_RULE(RECIPIENT_BOOT_OF_VOTE)) && \
  (election[k].term > MEMORY(r).term || election[k].term == MEMORY(r).term && \
    (MEMORY(r).vote == NO_ELECTION || IS_IN(MEMORY(r).vote, election[k].equal_votes))) && \
  (IS_AT_LEAST(election[k].last_entry, MEMORY(r).last_entry) || !HAS_RULE(VOTE_COMPARES_LOGS)))

inline grant_vote(r, k) {
  printf("replica %d votes in election %d\n", label[r], k);
  observe_term(r, election[k].term);
  MEMORY(r).vote = k;
  WHEN(HAS_RULE(SYNC_BEFORE_VOTE)) sync_disk(r) END
}

inline record_ballot(r, k) {
  compute_answer(r, election[k].last_entry);
  SESSION_OF(r, k).answer = new_answer;
  count_ballots(k)
}

inline count_ballots(k) {
  for (voter : 0 .. REPLICAS - 1) { answers[voter] = SESSION_OF(voter, k).answer }
  compute_quorum(election[k].last_entry, FLAG_IN_ELECTIONS);
  WHEN(has_quorum)
    election[k].phase = ELECTED;
    WITNESS(UNANIMOUS_ELECTION, unflagged_count == 0);
    WITNESS(ELECTION_WITH_ALL_OLD_DISKS, old_disk_count == OLD_DISKS && committed_entry > INITIAL_ENTRY)
  END
}

#define CAN_BECOME_LEADER(r) (IS_IN_PHASE(r, ELECTED) && entry_count < ENTRY_SLOTS)

/* The first entry of the term names these voters. */
#define HAS_VOTED_FLAGGED(r, k) (NAMES_RECOVERIES && SESSION_OF(r, k).is_boot_current && \
  SESSION_OF(r, k).answer != NO_ANSWER && SESSION_OF(r, k).answer != UNFLAGGED && MAY_BE_NAMED(r))
/* A superseded voter counts as flagged before it is. */
#define MAY_BE_NAMED(r) (COPIES == 0 || MEMORY(r).is_recovering || !HAS_RULE(RECOVERY_ENTRY_NEEDS_FLAG))

/* Of two processes, a new leader starts with the one that its first entry names, if any. */
#define GETS_FIRST_SESSION(r, k) (!HAS_TWO_PROCESSES(r) || replica[r].own_election == k || HAS_VOTED_FLAGGED(r, k))
#define CAN_LOSE_VOTER_LINK(r, k) \
  (election[k].phase == ELECTED && HAS_TWO_PROCESSES(r) && replica[r].own_election != k && HAS_VOTED_FLAGGED(r, k))

hidden byte has_voted_flagged;

inline become_leader(r, k) {
  printf("replica %d leads term %d\n", label[r], election[k].term);
  WHEN(HAS_RULE(SYNC_BEFORE_LEADING)) sync_disk(r) END;
  election[k].phase = LEADER;
  election[k].first_entry = entry_count;
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(!GETS_FIRST_SESSION(peer, k)) SESSION_OF(peer, k).is_boot_current = false END;
    WHEN(IS_MEMBER(peer, election[k].last_entry) && GETS_FIRST_SESSION(peer, k))
      has_voted_flagged = HAS_VOTED_FLAGGED(peer, k);
      open_session(peer, k);
      WHEN(has_voted_flagged) SESSION_OF(peer, k).recovery_entry = election[k].last_entry + 1 END
    END
  }
  /* The leader's session with itself holds its durable index and its recovery entry. */
  record_response(r, k, EMPTY_LOG);
  append_entry(r, k)
}
