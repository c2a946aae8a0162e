/* Syncs, restarts and old disks. The marker of internal/core/storage is assumed to work. */

#define HAS_UNSYNCED_WRITE(r) (ASYNC_WRITES && (MEMORY(r).term != DISK(r).term || MEMORY(r).vote != DISK(r).vote || \
  MEMORY(r).last_entry != DISK(r).last_entry || MEMORY(r).is_recovering != DISK(r).is_recovering))

inline sync_disk(r) {
  copy_persistent(DISK(r), MEMORY(r));
  WHEN(MOVES > 0 && RUNNING_BACKUPS)
    replica[r].synced_entries = replica[r].synced_entries | entry[DISK(r).last_entry].prefix
  END
}

/* After a process crash the marker proves that the disk is current. After a reboot nothing does. */
inline restart(r, is_unproven) {
  DISK(r).is_recovering = DISK(r).is_recovering || is_unproven;
  printf("replica %d restarts in term %d at entry %d, recovering %d, shutdown record %d\n",
    label[r], DISK(r).term, DISK(r).last_entry, DISK(r).is_recovering, DISK(r).shutdown_entry);
  copy_persistent(MEMORY(r), DISK(r));
  step_down(r);
  for (other_election : 0 .. ELECTION_SLOTS - 1) { SESSION_OF(r, other_election).is_boot_current = false }
#if USES_SHUTDOWNS
  replica[r].exempt_entries = 0;
#endif
  outdate_boot(r)
}

/* The fault model, for each set of voters that the moves can produce. */
#define HAS_FEW_OLD_DISKS(r, added, removed) \
  (COUNT((old_disks | BIT(REPLICA_ID(r))) & (INITIAL_VOTERS | added) & ~(removed)) <= OLD_DISKS)
#define MAY_LOSE_STATE(r) IS_IN(r, may_lose_state)

hidden byte old_disks;

inline update_fault_model() {
  old_disks = COPIED_VOTERS;
  may_lose_state = 0;
  for (peer : 0 .. REPLICAS - 1) { old_disks = old_disks | (replica[peer].has_old_disk << peer) }
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(rollback_count < ROLLBACKS && HAS_FEW_OLD_DISKS(peer, 0, 0) && HAS_FEW_OLD_DISKS(peer, ADD_1, REMOVE_1) &&
        HAS_FEW_OLD_DISKS(peer, ADD_2, REMOVE_2) && HAS_FEW_OLD_DISKS(peer, ADD_1 | ADD_2, REMOVE_1 | REMOVE_2))
      may_lose_state = may_lose_state | BIT(peer)
    END
  }
  old_disk_count = COUNT(old_disks)
}

inline count_rollback(r) {
  printf("replica %d gets an old disk\n", label[r]);
  INCREMENT(rollback_count, ROLLBACKS);
  replica[r].has_old_disk = !HAS_TWO_PROCESSES(r) /* a copied voter always counts as an old disk */
}

/*
 * The old disk has any log that the replica ever synced, or none. It has no vote and the
 * lowest possible term, with which the replica accepts all that it would with a real backup.
 * Without moves, it has any log that exists, and the initial one stands for the empty one.
 */
#define CAN_ROLL_BACK(r, e) (RUNNING_BACKUPS && MAY_LOSE_STATE(r) && \
  (MOVES == 0 && INITIAL_ENTRY <= e && e < entry_count || IS_IN(e, replica[r].synced_entries)))

inline roll_back(r, e) {
  count_rollback(r);
  DISK(r).last_entry = e;
  DISK(r).term = entry[e].term;
  DISK(r).vote = NO_ELECTION;
  DISK(r).shutdown_entry = 0;
  restart(r, e == EMPTY_LOG && HAS_RULE(FLAG_ON_EMPTY_DISK) || e != EMPTY_LOG && HAS_RULE(FLAG_ON_OLD_DISK))
}
