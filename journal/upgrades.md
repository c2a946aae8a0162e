# Upgrades and packages

## The problem

The handshake demanded equal protocol versions, so the first change of a format would have needed all nodes to stop together.
Files had versions, but nothing said when a node may write a new one. A new replicated command makes an old replica panic.

## Options

| Option | Verdict |
| --- | --- |
| A version per format, negotiated per link | Rejected. Commands and segment files travel through logs and copies to nodes that the writer never spoke to. |
| One cluster version, raised automatically | Rejected. The last node's upgrade would remove the way back, before the release has run under load. |
| Each node's supported range in its metadata row | Rejected. A restart would need a controller commit, and the row is wrong after a downgrade anyway. |
| One cluster version, raised by a command after a survey | Chosen. |

The survey can be outdated when its activation commits, in two ways:

- A node joined. The activation carries the survey's `LastNodeID`, and the state machine refuses a mismatch. A later join
  carries its own range.
- A node was downgraded. It stops at the first view with the new version, and its handshakes are refused.

Views are normally stored lazily. One that changes the cluster version is stored at once. Otherwise an old binary that started
right after the finalization would open the directory, and only log refused handshakes.

Only version 1 exists, so no code branches on the version yet. The tests stand in for the next release by raising the supported
range, which exercises the procedure and no migration.

## The fixture

A cluster heals what one node cannot read, so a fixture with a broken format could pass by repair. All three nodes come from the
fixture, and the test also fails on any log line about damage. My first fixture had no rolled segment, because `append` compresses.
It now has a trimmed and a rolled segment, a checkpoint, records that are only in the WAL, a user, a setting, a committed offset,
and the files of a crash, an exit and a shutdown. It lacks an open move, a catch-up cursor and a recovered group.

## Packages

- `dpkg-deb` packs a directory tree, which needs no packaging tool. Lintian objects to the static binary, the license copy and the
  changelog's format, which matter only in Debian's own archive.
- The package never restarts the service, because unattended upgrades would do so on all machines at once.
- The shutdown record had only been tested against a stand-in for `systemctl`. Under systemd 252 in a container, a restart wrote
  none, and a power-off wrote one. An unprivileged `systemctl` needs D-Bus, so the unit is ordered after it.
- A pod is ready before its replicas have caught up. A rolling update by readiness could therefore stop a second voter too early,
  so the StatefulSet uses `OnDelete`.

## Version 2

`make test-upgrade` builds cb59ee5 from the Git history, because a stored binary would fit only one platform. Under load it upgrades
two of four nodes, reboots and rebuilds one of each release, goes back, upgrades all and finalizes. Its first run failed: franz-go does not
retry a refused connection to a cached coordinator, and an exiting node never redirects a client that only commits. The test tolerates that error.

`bench/run.sh --rebuilds 4 --duration 12s` on 32 cores, four alternating runs each, before the last small fixes and the move of the packages:

| | cb59ee5 | Version 2 |
| --- | --- | --- |
| Steady p99.9, ms | 21, 21, 14, 16 | 16, 18, 16, 13 |
| Churn p99.9, ms | 591, 28, 27, 38 | 23, 49, 21, 27 |
| Median rebuild, s | 12.1, 12.6, 13.0, 11.6 | 13.5, 12.8, 12.2, 13.2 |
| CPU time, s | 1,341, 1,383, 1,394, 1,328 | 1,430, 1,342, 1,340, 1,369 |
