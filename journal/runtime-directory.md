# The default runtime directory

The default was `/dev/shm/churnlog-UID`. With `RemoveIPC=yes`, its default, systemd-logind deletes a regular user's files there
at the last logout. A node that outlives the login then loses its marker, and its next restart counts as a reboot. Any other
user could also create the directory first. Both were found by reading; no logind was run.

| Location | Survives a logout | Ends with the boot | Objection |
| --- | --- | --- | --- |
| `/dev/shm` | For root and system users | Yes | The fault itself |
| `$XDG_RUNTIME_DIR` | Only with lingering | Yes | The same fault |
| `/run` | Yes | Not in a container | Only root can write it |
| `/tmp` | Yes | Only on some distributions | `PrivateTmp` clears it at each restart of a service, and cleaners delete old files |
| The home directory | Yes | No | It is backed up, and may be on NFS |

No location suits everyone, so root gets `/run`, regular users get `/tmp`, and system users keep `/dev/shm`. The first two have
the kernel's boot ID in their name, so it does not matter whether a reboot clears them. The boot ID alone was the first plan.
But containers share it, so an image of a container with its data would have started with a proof. The name therefore also
has the start time of process 1.

A marker on a disk-backed `/tmp` can take a page fault after each writeback. That was not measured. The package and the
manifest set `--runtime-dir` to a tmpfs.

The marker of the first release is moved, not copied: a copy would later prove a backup of the moment of the upgrade. Going back
to that release therefore counts as a reboot of the node.

The store's maintenance, which already runs every second, writes a deleted marker again. Writing it only at exit would not
cover a crash.
