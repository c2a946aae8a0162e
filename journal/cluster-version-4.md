# Cluster version 4, and the end of support for running beside old releases

## Problem

Gates were 33 comparisons with a version number, which did not say what they guarded. Several features needed new commands at once. About 300 lines
existed only so that a node could run beside the first two releases.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The form of a gate | A constant with the version's number; a value with a name | The value, so that one function words every refusal |
| Stored numbers | Constants for features that do not exist; ranges in CONTRIBUTING.md | Ranges, because unused constants are dead code |
| A peer that predates the third release | Say in the changelog that it is unsupported; refuse it in the handshake | Refuse. The deleted fallbacks guarded against skipped records, so a note is not enough |
| The gates of versions 2 and 3 outside `Apply` | Delete; keep | Keep. A directory of version 1 opens at version 1, and `Apply` then expects the old commands |

Two fields of a recovery's survey are now constant, and still sent, because the third release refuses to recover without them.

Internal groups are still of one kind. Transactions are to live in the existing shards, so a second kind would have no user.
