/*
 * Shutdown records: recovery.go and recovery_table.go.
 *
 * An orderly reboot replaces the marker with a record of the log's last entry. Recovery
 * entries name their replicas, and one after that entry revokes the record. All voters but
 * one are a quorum if a majority of the voters is unflagged or has a valid record.
 */

byte shutdown_count;

#define CAN_SHUT_DOWN(r) (shutdown_count < SHUTDOWNS && !DISK(r).is_recovering)

inline reboot_in_order(r) {
  DISK(r).shutdown_entry = DISK(r).last_entry;
  WHEN(replica[r].shutdown_backup.shutdown_entry == 0) take_shutdown_backup(r) END;
  /* With the marker in place, a process restart would resume without a recovery. */
  WHEN(!HAS_RULE(SHUTDOWN_DELETES_MARKER)) DISK(r).shutdown_entry = 0 END;
  restart(r, HAS_RULE(SHUTDOWN_DELETES_MARKER))
}

/* A record stays on the disk until the recovery ends, so later backups have it too. */
#define CAN_BACK_UP(r) (LATER_BACKUPS && DISK(r).shutdown_entry != 0 && rollback_count < ROLLBACKS && \
  (DISK(r).shutdown_entry != replica[r].shutdown_backup.shutdown_entry || DISK(r).last_entry != replica[r].shutdown_backup.last_entry))

inline take_shutdown_backup(r) {
  copy_persistent(replica[r].shutdown_backup, DISK(r))
}

#define CAN_RESTORE_SHUTDOWN_BACKUP(r) (MAY_LOSE_STATE(r) && replica[r].shutdown_backup.shutdown_entry != 0)

inline restore_shutdown_backup(r) {
  count_rollback(r);
  copy_persistent(DISK(r), replica[r].shutdown_backup);
  restart(r, true)
}

hidden byte latest_recovery_entry;

/* Raises new_answer to VALID_RECORD if r has a record that log does not revoke. */
inline check_shutdown_record(r, log) {
  WHEN(MEMORY(r).shutdown_entry != 0)
    latest_recovery_entry = EMPTY_LOG;
    for (other_entry : INITIAL_ENTRY .. log) {
      WHEN(IS_IN(other_entry, replica[r].recovery_entries & entry[log].prefix)) latest_recovery_entry = other_entry END
    }
    WHEN(IS_AT_LEAST(MEMORY(r).shutdown_entry, latest_recovery_entry) || !HAS_RULE(SHUTDOWN_REVOCATION) ||
        IS_IN(latest_recovery_entry, replica[r].exempt_entries))
      new_answer = VALID_RECORD
    END
  END
}

/* The entry that is being appended names r. */
inline exempt_valid_record(r, k) {
  compute_answer(r, election[k].last_entry);
  WHEN(new_answer == VALID_RECORD && HAS_RULE(SHUTDOWN_EXEMPTION))
    replica[r].exempt_entries = replica[r].exempt_entries | BIT(entry_count)
  END
}
