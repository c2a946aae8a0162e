/* Removes states whose behavior another state covers. No rule of the protocol is in this file. */

/* If the last election ends without a leader, it has only raised terms, which disables steps. */
bit is_redundant;

/* The leader loses nothing if it replaces such a session at once. */
#define IS_SESSION_USELESS(r, k) (CAN_REPLACE_SESSION(r, k) && SESSION_OF(r, k).answer == NO_ANSWER && \
  !LATE_RESPONSE && !HAS_TWO_PROCESSES(r) && HAS_RULE(RECIPIENT_BOOT_OF_APPEND))

/* Zeroes the fields of a session that nothing will read before it overwrites them. */
inline clear_dead_fields(r, k) {
  WHEN(election[k].phase != CANDIDATE &&
      !(election[k].phase == ELECTED && entry_count < ENTRY_SLOTS && HAS_VOTED_FLAGGED(r, k)))
    WHEN(election[k].phase != LEADER || !IS_MEMBER(r, election[k].last_entry))
      SESSION_OF(r, k).answer = NO_ANSWER;
      SESSION_OF(r, k).match_entry = 0;
      SESSION_OF(r, k).recovery_entry = 0;
      WHEN(SESSION_OF(r, k).sent_entry == 0) SESSION_OF(r, k).is_boot_current = false END
    END;
    WHEN(SESSION_OF(r, k).match_entry <= election[k].commit_entry || !COUNTS_FOR(r, k, SESSION_OF(r, k).match_entry) ||
        SESSION_OF(r, k).match_entry < election[k].first_entry && HAS_RULE(COMMIT_FROM_OWN_TERM))
      SESSION_OF(r, k).match_entry = 0;
      WHEN(!IS_IN(r, LATEST(k).learners) || SESSION_OF(r, k).answer != UNFLAGGED) SESSION_OF(r, k).answer = NO_ANSWER END
    END;
    WHEN(!SESSION_OF(r, k).is_boot_current && HAS_RULE(RECIPIENT_BOOT_OF_APPEND) ||
        MEMORY(r).term > election[k].term)
      SESSION_OF(r, k).sent_entry = 0;
      clear_recovery(r, k);
      WHEN(election[k].phase != LEADER) SESSION_OF(r, k).is_boot_current = false END
    END;
    WHEN(!MEMORY(r).is_recovering && HAS_RULE(RECOVERY_ENTRY_NEEDS_FLAG)) clear_recovery(r, k) END;
    WHEN(election[k].phase != LEADER || !SESSION_OF(r, k).is_boot_current) SESSION_OF(r, k).is_detached = false END
  END
}

inline clear_recovery(r, k) {
  WHEN(SESSION_OF(r, k).answer == NO_ANSWER || SESSION_OF(r, k).answer == UNFLAGGED)
    SESSION_OF(r, k).recovery_entry = 0
  END;
  WHEN(HAS_RULE(RECIPIENT_BOOT_OF_APPEND)) SESSION_OF(r, k).has_sent_recovery_end = false END
}

/*
 * A vote for a finished candidacy only keeps the replica from voting again, whoever it names.
 * So does an entry of the current term, without any vote.
 */
#define SPENT_VOTE 6
#define reduce_vote(state) \
  WHEN(state.vote < SPENT_VOTE && election[state.vote].phase != CANDIDATE && HAS_RULE(BOOT_IN_STORED_VOTE)) \
    state.vote = SPENT_VOTE \
  END; \
  WHEN(entry[state.last_entry].term == state.term) state.vote = NO_ELECTION END

hidden Persistent no_backup;

inline clear_backups(r) {
  replica[r].synced_entries = 0;
#if USES_SHUTDOWNS
  copy_persistent(replica[r].shutdown_backup, no_backup)
#endif
}

/*
 * Symmetry reduction. Only moves, copies and the late response refer to a replica by number,
 * so the replicas below the first one that a move names or that has a copy are interchangeable.
 */
#define SYMMETRIC_COUNT \
  (LATE_RESPONSE ? 0 : __builtin_ctz(BIT(REPLICAS) | COPIED_VOTERS | ADD_1 | REMOVE_1 | ADD_2 | REMOVE_2))
#define sort_replicas() c_code { sort_with_labels(now.replica, label, SYMMETRIC_COUNT); }

c_code {
  static void sort_with_labels(struct Replica *replicas, uchar *labels, int count) {
    for (int end = 1; end < count; end++) {
      for (int i = end; i > 0 && memcmp(&replicas[i - 1], &replicas[i], sizeof *replicas) > 0; i--) {
        uchar saved_replica[sizeof *replicas], saved_label = labels[i];
        memcpy(saved_replica, &replicas[i], sizeof *replicas);
        memcpy(&replicas[i], &replicas[i - 1], sizeof *replicas);
        memcpy(&replicas[i - 1], saved_replica, sizeof *replicas);
        labels[i] = labels[i - 1];
        labels[i - 1] = saved_label;
      }
    }
  }
}

inline reduce_state() {
  for (peer : 0 .. REPLICAS - 1) {
    for (other_election : 0 .. election_count - 1) {
      clear_dead_fields(peer, other_election);
      WHEN(IS_SESSION_USELESS(peer, other_election))
        open_session(peer, other_election);
        replicate_to(peer, other_election);
        clear_dead_fields(peer, other_election)
      END
    }
    WHEN(rollback_count == ROLLBACKS) clear_backups(peer) END;
#if USES_SHUTDOWNS
    WHEN(shutdown_count == SHUTDOWNS && DISK(peer).shutdown_entry == 0 && replica[peer].shutdown_backup.shutdown_entry == 0)
      replica[peer].recovery_entries = 0
    END;
    WHEN(MEMORY(peer).shutdown_entry == 0) replica[peer].exempt_entries = 0 END;
#endif
    reduce_vote(MEMORY(peer));
    reduce_vote(DISK(peer))
  }
  for (other_election : 0 .. election_count - 1) {
    WHEN(election[other_election].phase == ENDED && election[other_election].first_entry == 0)
      election[other_election].term = 0;
      election[other_election].last_entry = 0
    END
  }
  is_redundant = election_count == ELECTION_SLOTS && election[ELECTIONS].phase == ENDED && !HAS_WON(ELECTIONS);
  choice = 0;
  sort_replicas()
}
