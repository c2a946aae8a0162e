/* Bounds and options. checks.txt sets them for each configuration. */

#define UNLIMITED 255

/* Replicas 0 to VOTERS-1 are the initial voters. The others start empty. At most 7. */
#ifndef VOTERS
#define VOTERS 3
#endif
/* The last COPIES voters each have a second process, as the last COPIES replicas. See copy.pml. */
#ifndef COPIES
#define COPIES 0
#endif
#ifndef REPLICAS
#define REPLICAS (VOTERS + COPIES)
#endif
/* The replica that leads term 1. */
#ifndef INITIAL_LEADER
#define INITIAL_LEADER 0
#endif
/* Elections, won or not, after that of term 1. At most 5. */
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
/* Entries that all leaders together append, no-ops and configurations included. At most 11. */
#ifndef ENTRIES
#define ENTRIES 2
#endif
/* Commands among those entries. */
#ifndef COMMANDS
#define COMMANDS UNLIMITED
#endif

/* Crashes and reboots, which keep the synced state. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
/* Starts from an old or empty disk. */
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
/* Replicas of one set of voters that have rolled back and not yet recovered, at any one time. */
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

/* Move v adds the replica in the bit set ADD_v and removes the one in REMOVE_v. At most 2. */
#ifndef MOVES
#define MOVES 0
#endif
#ifndef ADD_1
#define ADD_1 0
#endif
#ifndef REMOVE_1
#define REMOVE_1 0
#endif
#ifndef ADD_2
#define ADD_2 0
#endif
#ifndef REMOVE_2
#define REMOVE_2 0
#endif
/* Whether the search starts with move 1 open and its learner recovered, which saves two entries. */
#ifndef INITIAL_LEARNER
#define INITIAL_LEARNER 0
#endif
/* The bit set of replicas that are successive memberships of one node. */
#ifndef SHARED_NODE
#define SHARED_NODE 0
#endif

/* Whether a sync is a step of its own, so that a restart can lose writes. */
#ifndef ASYNC_WRITES
#define ASYNC_WRITES 0
#endif
/* Whether replicas install checkpoints. */
#ifndef CHECKPOINTS
#define CHECKPOINTS 0
#endif
/* Whether one leader runs a read round. */
#ifndef READS
#define READS 0
#endif
/* Whether one response can outlive its session, its sender and its recipient. */
#ifndef LATE_RESPONSE
#define LATE_RESPONSE 0
#endif

/* Whether all voters but one are a quorum, whatever their flags. internal/core/raft does not implement it. */
#ifndef ALL_BUT_ONE
#define ALL_BUT_ONE 0
#endif

/* Orderly reboots. See shutdown.pml. */
#ifndef SHUTDOWNS
#define SHUTDOWNS 0
#endif
/* The number of voters, counted from the last, that have an orderly reboot before the search starts. */
#ifndef INITIAL_SHUTDOWNS
#define INITIAL_SHUTDOWNS 0
#endif
/* Whether a disk with a shutdown record is backed up at any time, and not only at its first shutdown. */
#ifndef LATER_BACKUPS
#define LATER_BACKUPS 0
#endif
/* Whether an old disk can be one without a shutdown record. */
#ifndef RUNNING_BACKUPS
#define RUNNING_BACKUPS 1
#endif
/* The smallest number of voters among which shutdown records count. */
#ifndef MIN_ALL_BUT_ONE_VOTERS
#define MIN_ALL_BUT_ONE_VOTERS 4
#endif
#define USES_SHUTDOWNS (SHUTDOWNS + INITIAL_SHUTDOWNS > 0)
/* Otherwise any new entry can end a recovery. */
#define NAMES_RECOVERIES (USES_SHUTDOWNS || COPIES > 0)
