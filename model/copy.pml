/*
 * Copied data directories: the lineage rules of recovery.go.
 *
 * Each of the last COPIES voters has a second process, which has a number of its own and
 * answers as that voter. The two are different lineages. A process keeps its lineage when it
 * restarts without the proof, which allows more than the code does.
 */

#define IS_COPY(r) ((r) >= REPLICAS - COPIES)
#define COPIED_VOTERS (BIT(VOTERS) - BIT(VOTERS - COPIES))
#if COPIES > 0
#define REPLICA_ID(r) (IS_COPY(r) -> (r) - (REPLICAS - VOTERS) : (r))
#define OTHER_PROCESS(r) (IS_IN(r, COPIED_VOTERS) -> (r) + (REPLICAS - VOTERS) : REPLICA_ID(r))
#else
#define REPLICA_ID(r) (r)
#define OTHER_PROCESS(r) (r)
#endif
#define HAS_TWO_PROCESSES(r) (COPIES > 0 && OTHER_PROCESS(r) != (r))

#if COPIES > 0
/* The last recovery of the replica in log names the other process. */
#define IS_SUPERSEDED(r, log) \
  ((replica[OTHER_PROCESS(r)].recovery_entries & entry[log].prefix) > (replica[r].recovery_entries & entry[log].prefix))

/* Lowers new_answer for a candidate or leader that has log and is not r. */
inline check_lineage(r, log) {
  WHEN(new_answer == UNFLAGGED && replica[r].own_election == NO_ELECTION && IS_SUPERSEDED(r, log) &&
      HAS_RULE(SUPERSEDED_VOTER_IS_FLAGGED))
    new_answer = FLAGGED
  END
}

inline check_own_lineage(r) {
  WHEN(!MEMORY(r).is_recovering && IS_SUPERSEDED(r, MEMORY(r).last_entry) && HAS_RULE(SUPERSEDED_REPLICA_RECOVERS))
    MEMORY(r).is_recovering = true;
    WHEN(HAS_RULE(SYNC_BEFORE_REPORTING_FLAG)) copy_persistent(DISK(r), MEMORY(r)) END
  END
}

/* A leader has one session per replica. The requests that it has sent in the other one can still arrive. */
inline detach_other_process(r, k) {
  WHEN(HAS_TWO_PROCESSES(r))
    SESSION_OF(r, k).is_detached = false;
    SESSION_OF(OTHER_PROCESS(r), k).is_detached = true;
    SESSION_OF(OTHER_PROCESS(r), k).answer = NO_ANSWER;
    SESSION_OF(OTHER_PROCESS(r), k).match_entry = 0;
    SESSION_OF(OTHER_PROCESS(r), k).recovery_entry = 0
  END
}
#endif
