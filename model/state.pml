/* The state. Throughout the model, r is a replica, k an election and e an entry. */

/*
 * All entries ever appended form a tree and are numbered in order of creation, so within
 * one log their numbers compare like indexes. A log is the number of its last entry.
 */
#define EMPTY_LOG 0
#define INITIAL_ENTRY 1
#define ENTRY_SLOTS (ENTRIES + 2)

#define MOVE_OPEN 0
#define MOVE_COMPLETED 1
#define MOVE_ABORTED 2

typedef Entry {
  unsigned prefix : 13; /* bit set of this entry and all before it */
  unsigned index : 4;
  unsigned term : 3;
  /* The configuration in effect, and the entry that introduced it. */
  unsigned configuration_entry : 4;
  unsigned move_version : 2;
  unsigned move_outcome : 2;
  byte voters;
  byte outgoing_voters;
  byte learners
};

/* A candidacy and the leadership that follows. It stands for a (term, ReplicaID, BootID). */
#define ELECTION_SLOTS (ELECTIONS + 1)
#define NO_ELECTION 7

#define ENDED 0
#define CANDIDATE 1
#define ELECTED 2 /* a quorum has voted, and its responses may still be in transit */
#define LEADER 3

typedef Election {
  unsigned phase : 2;
  unsigned term : 3;
  unsigned last_entry : 4;
  unsigned first_entry : 4; /* the no-op of the term, or 0 if there was no leader */
  unsigned commit_entry : 4;
  unsigned equal_votes : 6 /* bit set of the elections whose stored vote equals this one's */
};

/* How a response counts. A later response of a session never counts for less. */
#define NO_ANSWER 0
#define FLAGGED 1
#define VALID_RECORD 2
#define UNFLAGGED 3

/* A ballot or a session, and the requests that were sent in it. */
typedef Session {
  /* A BootID is never reused and only compared for equality, so one bit represents it. */
  bit is_boot_current;
  bit is_detached; /* the leader's link leads to the replica's other process */
  unsigned answer : 2;
  unsigned match_entry : 4;
  unsigned recovery_entry : 4; /* a lower bound until that entry exists; 0 for none */
  /* An append of any prefix of sent_entry can arrive, even after the leadership has ended. */
  unsigned sent_entry : 4;
  bit has_sent_recovery_end
};

typedef Persistent {
  unsigned term : 3;
  unsigned vote : 3;
  unsigned last_entry : 4;
  bit is_recovering;
  unsigned shutdown_entry : 4 /* see shutdown.pml */
};

/* Everything about one replica, what leaders know about it included. See sort_replicas. */
typedef Replica {
  Persistent memory;
  Persistent disk;
#if NAMES_RECOVERIES
  unsigned recovery_entries : 13; /* bit set of the entries that name this replica */
#endif
#if USES_SHUTDOWNS
  unsigned exempt_entries : 13;   /* those that accepted the record of its current process */
  Persistent shutdown_backup;
#endif
  Session session[ELECTION_SLOTS];
  unsigned own_election : 3;
  unsigned past_elections : 6;  /* bit set; empty unless BOOT_IN_STORED_VOTE is removed */
  unsigned synced_entries : 13; /* bit set of the logs that a backup can hold */
  unsigned read_answer : 2;
  bit has_old_disk              /* for the fault model and the properties; no rule reads it */
};

Entry entry[ENTRY_SLOTS];
Election election[ELECTION_SLOTS];
Replica replica[REPLICAS];
byte entry_count, election_count, highest_term;
byte committed_entry; /* the latest entry that any leader has committed */
byte command_count, restart_count, rollback_count, old_disk_count;
byte may_lose_state; /* bit set of the replicas that the fault model allows to roll back */

#define INITIAL_VOTERS (BIT(VOTERS) - 1)
#define MEMORY(r) replica[r].memory
#define DISK(r) replica[r].disk
#define SESSION_OF(r, k) replica[r].session[k]
#define IS_IN_PHASE(r, expected) \
  (replica[r].own_election != NO_ELECTION && election[replica[r].own_election].phase == expected)
#define IS_SERVING(k) (election[k].commit_entry >= election[k].first_entry)

#define HAS_ENTRY(log, e) IS_IN(e, entry[log].prefix)
#define IS_AT_LEAST(log, other) \
  (entry[log].term > entry[other].term || entry[log].term == entry[other].term && log >= other)
#define ALL_VOTERS(log) (entry[log].voters | entry[log].outgoing_voters)
#define IS_VOTER(r, log) IS_IN(REPLICA_ID(r), ALL_VOTERS(log))
#define IS_MEMBER(r, log) IS_IN(REPLICA_ID(r), ALL_VOTERS(log) | entry[log].learners)

/* Loop variables. Like all hidden variables, they carry no value from one d_step to the next. */
hidden byte peer, voter, other_election, other_entry;

/* The number that each replica had before sort_replicas moved it. Only traces use it. */
hidden byte label[REPLICAS];

#define copy_persistent(target, source) \
  target.term = source.term; \
  target.vote = source.vote; \
  target.last_entry = source.last_entry; \
  target.is_recovering = source.is_recovering; \
  target.shutdown_entry = source.shutdown_entry

inline step_down(r) {
  WHEN(replica[r].own_election != NO_ELECTION)
    election[replica[r].own_election].phase = ENDED;
    replica[r].own_election = NO_ELECTION
  END
}

inline observe_term(r, new_term) {
  WHEN(new_term > MEMORY(r).term)
    MEMORY(r).term = new_term;
    MEMORY(r).vote = NO_ELECTION;
    step_down(r)
  END
}
