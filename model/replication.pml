/*
 * Replication and recovery: leader.go, progress.go, replication.go, upstream.go and
 * checkpoint.go. A response of the current session takes effect when it is sent. That covers
 * its delay and loss, because it only raises values that allow the leader to do more.
 */

#define CAN_APPEND(r) (IS_IN_PHASE(r, LEADER) && entry_count < ENTRY_SLOTS)
#define NEEDS_RECOVERY_ENTRY(r, k) (SESSION_OF(r, k).recovery_entry > election[k].last_entry)

hidden byte previous_entry;

inline append_entry(r, k) {
  previous_entry = election[k].last_entry;
  printf("replica %d appends entry %d after entry %d\n", label[r], entry_count, previous_entry);
  entry[entry_count].prefix = entry[previous_entry].prefix | BIT(entry_count);
  entry[entry_count].index = entry[previous_entry].index + 1;
  entry[entry_count].term = election[k].term;
  entry[entry_count].configuration_entry = entry[previous_entry].configuration_entry;
  entry[entry_count].move_version = entry[previous_entry].move_version;
  entry[entry_count].move_outcome = entry[previous_entry].move_outcome;
  entry[entry_count].voters = entry[previous_entry].voters;
  entry[entry_count].outgoing_voters = entry[previous_entry].outgoing_voters;
  entry[entry_count].learners = entry[previous_entry].learners;
#if NAMES_RECOVERIES
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(NEEDS_RECOVERY_ENTRY(peer, k))
#if USES_SHUTDOWNS
      exempt_valid_record(peer, k);
#endif
      replica[peer].recovery_entries = replica[peer].recovery_entries | BIT(entry_count)
    END
  }
#endif
  election[k].last_entry = entry_count;
  MEMORY(r).last_entry = entry_count;
  entry_count++
}

/*
 * The leader learns of a restart after any delay. A new link to the same process needs no
 * step, because replacing that session only makes the leader know less. The link
 * alternates between the two processes of a copied voter at any time.
 */
#define HAS_SESSION(r, k) (SESSION_OF(r, k).is_boot_current && !SESSION_OF(r, k).is_detached)
#define CAN_REPLACE_SESSION(r, k) (election[k].phase == LEADER && !HAS_SESSION(r, k) && \
  IS_MEMBER(r, election[k].last_entry) && !(HAS_TWO_PROCESSES(r) && replica[OTHER_PROCESS(r)].own_election == k))

inline open_session(r, k) {
  SESSION_OF(r, k).is_boot_current = true;
  SESSION_OF(r, k).answer = NO_ANSWER;
  SESSION_OF(r, k).match_entry = 0;
  WHEN(HAS_RULE(REPORTED_FLAG_PERSISTS)) SESSION_OF(r, k).has_sent_recovery_end = false END;
#if COPIES > 0
  detach_other_process(r, k);
#endif
  SESSION_OF(r, k).recovery_entry = (NAMES_RECOVERIES -> 0 : election[k].last_entry + HAS_RULE(RECOVERY_ENTRY_IS_NEW))
}

#define CAN_RECEIVE(r, k) (SESSION_OF(r, k).sent_entry != 0 && election[k].term >= MEMORY(r).term && \
  (SESSION_OF(r, k).is_boot_current || !HAS_RULE(RECIPIENT_BOOT_OF_APPEND)))

/* The append ends at e, and EMPTY_LOG stands for one that is empty or rejected. */
#define CAN_ACCEPT_APPEND(r, k, e) (HAS_ENTRY(SESSION_OF(r, k).sent_entry, e) && CAN_RECEIVE(r, k) && \
  replica[r].own_election != k && HAS_EFFECT(r, k, e))
#define HAS_EFFECT(r, k, e) (!HAS_ENTRY(MEMORY(r).last_entry, e) || \
  e > SESSION_OF(r, k).match_entry && e > election[k].commit_entry || \
  e == EMPTY_LOG && (NAMES_RECOVERIES && MEMORY(r).is_recovering || HAS_TWO_PROCESSES(r) || \
    IS_IN(r, entry[election[k].last_entry].learners)))

hidden byte reported_entry;

inline accept_append(r, k, e) {
  printf("replica %d accepts an append of term %d up to entry %d\n", label[r], election[k].term, e);
  observe_term(r, election[k].term);
  step_down(r);
  WHEN(!HAS_ENTRY(MEMORY(r).last_entry, e))
    WITNESS(JOINT_CONFIGURATION_REVERTS, entry[MEMORY(r).last_entry].outgoing_voters != 0 &&
      !HAS_ENTRY(e, entry[MEMORY(r).last_entry].configuration_entry));
    MEMORY(r).last_entry = e
  END;
#if COPIES > 0
  check_own_lineage(r);
#endif
  reported_entry =
    (!ASYNC_WRITES || HAS_ENTRY(DISK(r).last_entry, e) || !HAS_RULE(SYNC_BEFORE_ACKNOWLEDGEMENT) -> e : EMPTY_LOG);
  record_response(r, k, reported_entry)
}

inline merge_response(r, k, e, response_answer) {
  SESSION_OF(r, k).answer = MAX(SESSION_OF(r, k).answer, response_answer);
  SESSION_OF(r, k).match_entry = MAX(SESSION_OF(r, k).match_entry, e)
}

inline record_response(r, k, e) {
  WHEN(election[k].phase == LEADER && HAS_SESSION(r, k))
    compute_answer(r, election[k].last_entry);
    merge_response(r, k, e, new_answer);
    WHEN(NAMES_RECOVERIES && new_answer != UNFLAGGED && MAY_BE_NAMED(r) && SESSION_OF(r, k).recovery_entry == 0)
      SESSION_OF(r, k).recovery_entry = election[k].last_entry + 1
    END
  END
}

#define MAY_COMMIT(k, e) (HAS_ENTRY(election[k].last_entry, e) && \
  (e >= election[k].first_entry || !HAS_RULE(COMMIT_FROM_OWN_TERM)) && \
  (e >= entry[election[k].last_entry].configuration_entry || !HAS_RULE(COMMIT_FROM_CONFIGURATION)))

#define COUNTS_FOR(r, k, e) (SESSION_OF(r, k).match_entry >= e && \
  (SESSION_OF(r, k).answer == UNFLAGGED || e >= SESSION_OF(r, k).recovery_entry || !HAS_RULE(FLAGGED_FROM_RECOVERY_ENTRY)))

hidden byte holder_count;

inline advance_commit(r, k) {
  for (other_entry : election[k].commit_entry + 1 .. election[k].last_entry) {
    WHEN(MAY_COMMIT(k, other_entry))
      holder_count = 0;
      for (voter : 0 .. REPLICAS - 1) {
        answers[voter] = (COUNTS_FOR(voter, k, other_entry) -> SESSION_OF(voter, k).answer : NO_ANSWER);
        holder_count = holder_count + HAS_ENTRY(DISK(voter).last_entry, other_entry)
      }
      compute_quorum(election[k].last_entry, FLAG_IN_COMMITS);
      WHEN(has_quorum)
        printf("replica %d commits entry %d\n", label[r], other_entry);
        CHECK(ONE_COMMITTED_LOG, HAS_ENTRY(other_entry, committed_entry) || HAS_ENTRY(committed_entry, other_entry));
        WITNESS(UNANIMOUS_COMMIT, unflagged_count == 0);
        WITNESS(FORGOTTEN_ACKNOWLEDGEMENT_COMMITS, 2 * holder_count < voter_count);
        WITNESS(COMMIT_BEFORE_LEADER_SYNC, !HAS_ENTRY(DISK(r).last_entry, other_entry));
        election[k].commit_entry = other_entry;
        committed_entry = MAX(committed_entry, other_entry)
      END
    END
  }
}

inline replicate_to(r, k) {
  WHEN(HAS_SESSION(r, k) && IS_MEMBER(r, election[k].last_entry) &&
      (IS_VOTER(r, election[k].last_entry) || IS_SERVING(k) || !HAS_RULE(LEARNER_AFTER_COMMIT)))
    SESSION_OF(r, k).sent_entry = election[k].last_entry;
    WHEN(SESSION_OF(r, k).recovery_entry != 0 &&
        (SESSION_OF(r, k).match_entry >= SESSION_OF(r, k).recovery_entry || !HAS_RULE(RECOVERY_ENTRY_IS_SYNCED)) &&
        (election[k].commit_entry >= SESSION_OF(r, k).recovery_entry || !HAS_RULE(RECOVERY_ENTRY_IS_COMMITTED)))
      SESSION_OF(r, k).has_sent_recovery_end = true
    END
  END
}

inline advance_leader(r, k) {
  reported_entry = (HAS_ENTRY(election[k].last_entry, DISK(r).last_entry) -> DISK(r).last_entry : EMPTY_LOG);
  record_response(r, k, reported_entry);
  advance_commit(r, k);
  for (peer : 0 .. REPLICAS - 1) { replicate_to(peer, k) }
}

#define IS_SAME_NODE(r, other) (r == other || IS_IN(r, SHARED_NODE) && IS_IN(other, SHARED_NODE))

/* An append with EndsRecovery, addressed to r, arrives at the node of recipient. */
#define CAN_END_RECOVERY(r, k, recipient) (SESSION_OF(r, k).has_sent_recovery_end && CAN_RECEIVE(r, k) && \
  IS_SAME_NODE(r, recipient) && (r == recipient || !HAS_RULE(RECIPIENT_REPLICA)))

/* The code clears the flag in memory only after the sync, which allows less than this. */
inline end_recovery(r, k) {
  printf("replica %d ends its recovery in term %d\n", label[r], election[k].term);
  WITNESS(OLD_DISK_RECOVERS, replica[r].has_old_disk);
  WITNESS(OLD_DISK_RECOVERS_AS_LEADER, replica[r].has_old_disk && replica[r].own_election == k);
  WITNESS(COPY_RECOVERS_BESIDE_ORIGINAL, IS_COPY(r) && !MEMORY(OTHER_PROCESS(r)).is_recovering);
  WITNESS(ORIGINAL_RECOVERS_AFTER_COPY, IS_IN(r, COPIED_VOTERS) && !MEMORY(OTHER_PROCESS(r)).is_recovering);
  observe_term(r, election[k].term);
  MEMORY(r).is_recovering = false;
  MEMORY(r).shutdown_entry = 0;
  replica[r].has_old_disk = false;
#if COPIES > 0
  /* A checkpoint with a later recovery of the other process can overtake this message. */
  WHEN(HAS_RULE(RECOVERY_END_CHECKS_LINEAGE)) check_own_lineage(r) END;
#endif
  record_response(r, k, EMPTY_LOG)
}

hidden byte found_entry; /* the result of find_entry; EMPTY_LOG if log is shorter */

inline find_entry(log, entry_index) {
  found_entry = EMPTY_LOG;
  for (other_entry : INITIAL_ENTRY .. log) {
    WHEN(HAS_ENTRY(log, other_entry) && entry[other_entry].index == entry_index) found_entry = other_entry END
  }
}

/* Any committed entry can be a checkpoint. Installing one that the log has changes nothing. */
#define CAN_INSTALL(r, e) (CHECKPOINTS && e != EMPTY_LOG && HAS_ENTRY(committed_entry, e) && \
  !IS_IN_PHASE(r, LEADER) && (!HAS_ENTRY(MEMORY(r).last_entry, e) || !HAS_RULE(INSTALL_KEEPS_SUFFIX)))

inline install_checkpoint(r, e) {
  printf("replica %d installs a checkpoint at entry %d\n", label[r], e);
  WITNESS(INSTALL_DISCARDS_LOG, !HAS_ENTRY(e, MEMORY(r).last_entry));
  observe_term(r, entry[e].term);
  step_down(r);
  MEMORY(r).last_entry = e;
#if COPIES > 0
  check_own_lineage(r);
#endif
  sync_disk(r);
  /* The follower reports the index, at which an outdated leader may have another entry. */
  for (other_election : 0 .. ELECTION_SLOTS - 1) {
    WHEN(election[other_election].term == MEMORY(r).term && CAN_RECEIVE(r, other_election))
      find_entry(election[other_election].last_entry, entry[e].index);
      record_response(r, other_election, found_entry)
    END
  }
}
