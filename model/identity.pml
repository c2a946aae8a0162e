/* A response that arrives at any later time, any number of times, and its check in step.go. */

typedef Response {
  byte phase; /* CANDIDATE for a vote, LEADER for an append response, ENDED while unused */
  byte sender;
  byte recipient;
  byte election_number;
  byte answer;
  byte match_index;
  bit has_sender_restarted;
  bit has_recipient_restarted;
  bit is_session_replaced
};

Response late;

#define CAN_DELAY_VOTE(r, k) (late.phase == ENDED && CAN_GRANT_VOTE(r, k))
#define CAN_DELAY_ACKNOWLEDGEMENT(r, k, e) (late.phase == ENDED && election[k].phase == LEADER && \
  replica[r].own_election != k && SESSION_OF(r, k).is_boot_current && MEMORY(r).term == election[k].term && \
  e > INITIAL_ENTRY && HAS_ENTRY(SESSION_OF(r, k).sent_entry, e) && HAS_ENTRY(DISK(r).last_entry, e))

inline delay_response(r, k, e) {
  printf("replica %d sends a late response in term %d with match index %d\n", label[r], election[k].term, entry[e].index);
  compute_answer(r, election[k].last_entry);
  late.phase = election[k].phase;
  late.sender = r;
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(replica[peer].own_election == k) late.recipient = peer END
  }
  late.election_number = k;
  late.answer = new_answer;
  late.match_index = entry[e].index
}

inline outdate_boot(r) {
  WHEN(late.phase != ENDED && late.sender == r) late.has_sender_restarted = true END;
  WHEN(late.phase != ENDED && late.recipient == r) late.has_recipient_restarted = true END
}

inline outdate_session(r, k) {
  WHEN(late.phase == LEADER && late.sender == r && late.election_number == k) late.is_session_replaced = true END
}

/* The recipient runs election k, and its member r is on the sender's node. */
#define CAN_DELIVER_LATE_RESPONSE(r, k) (late.phase != ENDED && late.phase == election[k].phase && \
  replica[late.recipient].own_election == k && IS_SAME_NODE(r, late.sender) && IS_MEMBER(r, election[k].last_entry))

/* Two past BootIDs may be equal. So may the SessionIDs of two processes, which both count from 1. */
#define IS_SAME_SENDER_BOOT(r, k) (SESSION_OF(r, k).is_boot_current != late.has_sender_restarted)
#define IS_SAME_SESSION(r, k) \
  (late.has_recipient_restarted || late.election_number == k && late.sender == r && !late.is_session_replaced)

inline deliver_late_response(r, k) {
  if
  :: (!late.has_recipient_restarted || !HAS_RULE(RECIPIENT_BOOT_OF_RESPONSE)) &&
     (late.sender == r || !HAS_RULE(SENDER_REPLICA)) &&
     (IS_SAME_SENDER_BOOT(r, k) || !HAS_RULE(SENDER_BOOT)) &&
     (IS_SAME_SESSION(r, k) || !HAS_RULE(SESSION)) ->
    printf("replica %d counts the late response for replica %d\n", late.recipient, r);
    find_entry(election[k].last_entry, late.match_index);
    CHECK(ACCURATE_PROGRESS, HAS_ENTRY(DISK(r).last_entry, found_entry) ||
      !SESSION_OF(r, k).is_boot_current || MEMORY(r).term > election[k].term);
    merge_response(r, k, found_entry, late.answer);
    WHEN(late.phase == CANDIDATE) count_ballots(k) END
  :: else ->
    WITNESS(STALE_RESPONSE_DROPPED, true);
    WITNESS(REMOVED_REPLICA_RESPONSE_DROPPED, late.sender != r && late.election_number == k)
  fi
}
