# An audit that can be repeated

Earlier audits found most bugs where two features meet, but each wrote a harness of its own and kept none. [test/audit](../test/audit/README.md) keeps one.

| Option | Result |
| --- | --- |
| Extend the fault harness | Rejected: its checkers were written with the product, and share its assumptions. |
| One checker per feature | Rejected: none would see a compacted, trimmed topic with transactions. |
| One rule for all reads | Chosen: each record that a read omits needs a documented reason, which the history must contain. It finds lost writes, skips, early deletions and torn transactions. |

The proxies find the dialer of an encrypted connection by its socket's inode. Reading `/proc/net/tcp` for that took three cores during restarts, so they use `sock_diag`.
