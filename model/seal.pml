/*
 * A proposal that internal/raft does not implement: journal/reboot-rule.md.
 *
 * An orderly reboot replaces the marker with a seal, the position of the log at shutdown.
 * Recovery entries name their replicas, and one after that position revokes the seal. All
 * voters but one are a quorum if a majority of the voters is unflagged or validly sealed.
 */

byte seal_count;

#define CAN_SEAL(r) (seal_count < SEALS && !DISK(r).is_recovering)

inline reboot_with_seal(r) {
  DISK(r).seal = DISK(r).last_entry;
  WHEN(replica[r].sealed_backup.seal == 0) back_up_sealed_disk(r) END;
  /* With the marker in place, a process restart would resume without a recovery. */
  WHEN(!HAS_RULE(SEAL_DELETES_MARKER)) DISK(r).seal = 0 END;
  restart(r, HAS_RULE(SEAL_DELETES_MARKER))
}

/* A seal stays on the disk until the recovery ends, so later backups have it too. */
#define CAN_BACK_UP(r) (LATER_BACKUPS && DISK(r).seal != 0 && rollback_count < ROLLBACKS && \
  (DISK(r).seal != replica[r].sealed_backup.seal || DISK(r).last_entry != replica[r].sealed_backup.last_entry))

inline back_up_sealed_disk(r) {
  copy_persistent(replica[r].sealed_backup, DISK(r))
}

#define CAN_RESTORE_SEALED_DISK(r) (MAY_LOSE_STATE(r) && replica[r].sealed_backup.seal != 0)

inline restore_sealed_disk(r) {
  count_rollback(r);
  copy_persistent(DISK(r), replica[r].sealed_backup);
  restart(r, true)
}

hidden byte latest_recovery_entry;

/* Raises new_answer to SEALED if r has a seal that log does not revoke. */
inline check_seal(r, log) {
  WHEN(MEMORY(r).seal != 0)
    latest_recovery_entry = EMPTY_LOG;
    for (other_entry : INITIAL_ENTRY .. log) {
      WHEN(IS_IN(other_entry, replica[r].recovery_entries & entry[log].prefix)) latest_recovery_entry = other_entry END
    }
    WHEN(IS_AT_LEAST(MEMORY(r).seal, latest_recovery_entry) || !HAS_RULE(SEAL_REVOCATION) ||
        IS_IN(latest_recovery_entry, replica[r].exempt_entries))
      new_answer = SEALED
    END
  END
}

/* Makes the entry that is being appended name the replicas whose recovery entry it is. */
inline name_recovering_replicas(k) {
  for (peer : 0 .. REPLICAS - 1) {
    WHEN(NEEDS_RECOVERY_ENTRY(peer, k))
      compute_answer(peer, election[k].last_entry);
      replica[peer].recovery_entries = replica[peer].recovery_entries | BIT(entry_count);
      WHEN(new_answer == SEALED && HAS_RULE(SEAL_EXEMPTION))
        replica[peer].exempt_entries = replica[peer].exempt_entries | BIT(entry_count)
      END
    END
  }
}
