# The source tree

## Problem

`internal/` had about 50 flat packages. Their layers existed only in three lists of the linter's configuration, to which each new
package had to be added. `sched`, `network` and `vfs` each held an interface together with its real implementation, and `metadata`
imported `auth` for two row types. So every deterministic package depended on sockets and files, and no rule could forbid them.

## Decisions

Three commits made the change: one splits those four packages, one moves directories, and one rewrites the rules as path prefixes.

| Question | Choice | Reason |
| --- | --- | --- |
| `auth`, `tlsconn`, `logging`, `wakeup` in `base` or `platform` | `platform` | They read clocks, files or sockets. In `base`, the rule for `core` would need a list of packages again. |
| `recordbatch` in `data` or `storage` | `storage` | `segment` reads batch headers, so the import would point upward. |
| `health` in `control` or `peer` | `peer` | `replica` feeds it and reads it, and it imports only `identity`. |
| Renaming `cluster` to `agent` | Not yet | Variables named `agent` would shadow it. It belongs with the split of `cluster.Agent`. |
| A package for the admin client | Not yet | Client and server share the JSON types, which are spread over the server's files. |

Simulator seeds 1 to 100 have the same trace hash before and after.

One exception remains: `vfs/errors.go` imports `os` and `syscall` for their error values.
