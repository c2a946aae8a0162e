/* The quorum rule: quorum.go. */

hidden byte answers[REPLICAS]; /* the input of compute_quorum */
hidden byte has_quorum;        /* its result */
hidden byte voter_count, answer_count, valid_record_count, unflagged_count;

#define IS_SHUTDOWN_QUORUM (USES_SHUTDOWNS && voter_count >= MIN_ALL_BUT_ONE_VOTERS && \
  2 * (unflagged_count + valid_record_count) > voter_count && \
  (answer_count == voter_count - 1 || !HAS_RULE(SHUTDOWN_NEEDS_ALL_BUT_ONE)))

inline require_half(half, flag_rule) {
  voter_count = 0; answer_count = 0; valid_record_count = 0; unflagged_count = 0;
  for (voter : 0 .. REPLICAS - 1) {
    WHEN(IS_IN(voter, half))
#if COPIES > 0
      answers[voter] = MAX(answers[voter], answers[OTHER_PROCESS(voter)]);
#endif
      voter_count++;
      answer_count = answer_count + (answers[voter] != NO_ANSWER);
      valid_record_count = valid_record_count + (answers[voter] == VALID_RECORD);
      unflagged_count = unflagged_count + (answers[voter] == UNFLAGGED)
    END
  }
  has_quorum = has_quorum && (
    2 * (HAS_RULE(flag_rule) -> unflagged_count : answer_count) > voter_count ||
    HAS_RULE(UNANIMOUS_QUORUM) && answer_count == voter_count ||
    ALL_BUT_ONE && answer_count == voter_count - 1 ||
    IS_SHUTDOWN_QUORUM)
}

/* Decides whether answers is a quorum of the latest configuration of log. */
inline compute_quorum(log, flag_rule) {
  has_quorum = true;
  WHEN(HAS_RULE(NEW_HALF) || entry[log].outgoing_voters == 0)
    require_half(entry[log].voters, flag_rule)
  END;
  WHEN(HAS_RULE(OLD_HALF) && entry[log].outgoing_voters != 0)
    require_half(entry[log].outgoing_voters, flag_rule)
  END
}

hidden byte new_answer; /* the result of compute_answer */

/* Decides how a response of r counts for a candidate or leader that has log. */
inline compute_answer(r, log) {
  new_answer = (MEMORY(r).is_recovering -> FLAGGED : UNFLAGGED);
#if COPIES > 0
  check_lineage(r, log);
#endif
#if USES_SHUTDOWNS
  check_shutdown_record(r, log)
#endif
}
