/* The names that checks.txt uses. */

/* Rules, which a mutant removes. */
#define FLAG_IN_ELECTIONS 1
#define FLAG_IN_COMMITS 2
#define FLAG_ON_OLD_DISK 3
#define FLAG_ON_EMPTY_DISK 4
#define UNANIMOUS_QUORUM 5
#define FLAGGED_FROM_RECOVERY_ENTRY 6
#define NO_UNANIMOUS_READ 7
#define FLAG_IN_READS 8
#define RECOVERY_ENTRY_IS_NEW 9
#define RECOVERY_ENTRY_IS_SYNCED 10
#define RECOVERY_ENTRY_IS_COMMITTED 11
#define BOOT_IN_STORED_VOTE 12
#define RECIPIENT_BOOT_OF_VOTE 13
#define RECIPIENT_BOOT_OF_APPEND 14
#define RECIPIENT_BOOT_OF_RESPONSE 15
#define RECIPIENT_REPLICA 16
#define SENDER_REPLICA 17
#define SENDER_BOOT 18
#define SESSION 19
#define OLD_HALF 20
#define NEW_HALF 21
#define ONE_UNCOMMITTED_CONFIGURATION 22
#define COMMIT_FROM_CONFIGURATION 23
#define LEARNER_AFTER_COMMIT 24
#define LEADER_STAYS_MEMBER 25
#define COMMIT_FROM_OWN_TERM 26
#define VOTE_COMPARES_LOGS 27
#define SYNC_BEFORE_VOTE 28
#define SYNC_BEFORE_LEADING 29
#define SYNC_BEFORE_ACKNOWLEDGEMENT 30
#define INSTALL_KEEPS_SUFFIX 31
#define READ_CONFIRMATION 32
#define SHUTDOWN_DELETES_MARKER 33
#define SHUTDOWN_REVOCATION 34
#define SHUTDOWN_NEEDS_ALL_BUT_ONE 35
#define SHUTDOWN_EXEMPTION 36
#define SUPERSEDED_VOTER_IS_FLAGGED 37
#define SUPERSEDED_REPLICA_RECOVERS 38
#define RECOVERY_ENTRY_NEEDS_FLAG 39
#define REPORTED_FLAG_PERSISTS 40
#define RECOVERY_END_CHECKS_LINEAGE 41
#define SYNC_BEFORE_REPORTING_FLAG 42
#define INHERITED_ADDRESSES_ARE_UNTRUSTED 43
#define DISTRUST_SURVIVES_RESTART 44
#define REFUSAL_NEEDS_OWN_HISTORY 45
#define HELLO_NAMES_HISTORY 46
#define SUPERSEDED_PEER_IS_REFUSED 47
#define ACCEPTOR_IS_AT_KNOWN_ADDRESS 48

/* Properties. */
/* At most one candidacy wins a term. */
#define ONE_LEADER_PER_TERM 101
/* A winner has every entry that a leader of an earlier term ever commits. */
#define LEADER_COMPLETENESS 102
/* All committed entries are in one log. */
#define ONE_COMMITTED_LOG 103
/* The committed log is synced on a majority of each half of the committed configuration. A replica with an old disk counts until it recovers. */
#define COMMITTED_ON_MAJORITY 104
/* A late response credits no replica with an entry that it lacks. */
#define ACCURATE_PROGRESS 105
/* An empty replica is flagged. */
#define EMPTY_IS_RECOVERING 106
/* No read round is confirmed that started after a commit which its leader lacks. */
#define LINEARIZABLE_READ 107
/* If all machines lost power now, the members of the committed configuration could elect a leader. */
#define ELECTABLE 108
/* After an orderly reboot of five voters and no further fault, any four can elect a leader. */
#define ELECTABLE_WITHOUT_ONE 109
/* No handshake succeeds between a drill and the original cluster. */
#define HISTORIES_ARE_SEPARATE 110
/* A drill never makes a node of the original cluster exit. */
#define ORIGINAL_IS_NEVER_REFUSED 111

/* Witnesses: events that a search must be able to reach. */
#define UNANIMOUS_ELECTION 201
#define OLD_DISK_RECOVERS 202
#define OLD_DISK_RECOVERS_AS_LEADER 203
#define FORGOTTEN_ACKNOWLEDGEMENT_COMMITS 204
#define ELECTION_WITH_ALL_OLD_DISKS 205
#define LAST_MOVE_COMPLETES 206
#define MOVE_ABORTS 207
#define LATER_LEADER_COMPLETES_MOVE 208
#define JOINT_CONFIGURATION_REVERTS 209
#define STALE_RESPONSE_DROPPED 210
#define REMOVED_REPLICA_RESPONSE_DROPPED 211
#define COMMIT_BEFORE_LEADER_SYNC 212
#define INSTALL_DISCARDS_LOG 213
#define READ_CONFIRMED 214
#define RECOVERY_WITHOUT_ONE 215
#define UNANIMOUS_COMMIT 216
#define COPY_RECOVERS_BESIDE_ORIGINAL 217
#define ORIGINAL_RECOVERS_AFTER_COPY 218
#define DRILL_IS_REFUSED 219
#define DRILL_RECOVERS 220

/* These come from the environment, so that one verifier serves a configuration and its mutants. */
hidden byte removed_rule, second_removed_rule, target_assertion;

#define read_environment() c_code { \
  removed_rule = atoi(getenv("REMOVED_RULE")); \
  second_removed_rule = atoi(getenv("SECOND_REMOVED_RULE")); \
  target_assertion = atoi(getenv("TARGET_ASSERTION")); }

#define HAS_RULE(rule) (rule != removed_rule && rule != second_removed_rule)

/* Only the property or witness target_assertion can fail. If that is 0, every property can. */
#define CHECK(property, condition) assert(target_assertion != 0 && target_assertion != property || (condition))
#define WITNESS(witness, condition) assert(target_assertion != witness || !(condition))
