# The record format of append and read

## Problem

`read --json` omitted headers, and `append` could not read it, so no pipe could copy a topic.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Headers | An object, which loses order and repeated keys | A list of key and value pairs |
| Binary data | Always base64, which `jq` and people cannot read | Text if it is UTF-8, otherwise a second field |
| Unknown fields | Ignoring them: an application's own JSON lines would become null records | An error |
| Invalid UTF-8 in a line | `encoding/json`'s silent replacement | An error |
| A time without a zone | Assuming UTC or local time | An error |

A line's limit was the batch limit. JSON needs up to 6 bytes for a byte of a value and 11 for a byte of an empty header, so the
largest records would not have made the round trip. A JSON line may now be 12 times the batch limit, and the record is measured
after decoding.

`append` asks for the topic's batch limit, and gives up after 1 s, because appends must work without the controller. That
timeout alone was not enough: with the controller down, one line took 5.0 s, the server's own timeout for the abandoned request.
On a connection of its own it takes 1.05 s.

Of 33 variants of two sample files (line endings, byte order marks, damaged JSON), none was misread. One was refused without
need: a line of spaces in keyed input, which is now skipped.

## Time and memory

One node, lines of 200 random base64 characters, one run each on a shared 8-core machine under heavy other load. The times are
noisy, and show only that time grows linearly and memory is bounded. Each cell is the command's CPU time and peak resident memory.

| Lines | `append` | `read` | `read --json` | `append --json` |
| --- | --- | --- | --- | --- |
| 1 | 0.01 s, 16 MiB | 0.02 s, 16 MiB | 0.01 s, 17 MiB | 0.02 s, 17 MiB |
| 100,000 | 0.29 s, 78 MiB | 0.21 s, 25 MiB | 0.59 s, 31 MiB | 1.6 s, 30 MiB |
| 1,000,000 | 2.0 s, 127 MiB | 1.9 s, 31 MiB | 5.1 s, 39 MiB | 17 s, 33 MiB |

JSON input costs eight times as much as plain lines. It was not optimized.

## Details: Partition counts and input

A node can have missed added partitions, so without `--partition` both commands ask all nodes to confirm the count with the controller.
`append` does so before it hashes the first key, and fails after `--timeout`. After 2 s `read` prints the known
partitions and keeps asking. It fails after `--timeout`, or if it then finds further partitions with records.

`append --help` describes `--key`, `--key-separator`, `--header`, `--spread` and `--raw`. `--json` reads [JSON lines](../docs/cli.md#json-lines). With `--allow-stale`, after 2 s without a
controller it warns and hashes keys over the highest known count, so equal keys can reach different partitions. A record must be 100 bytes smaller than
`--max-batch-bytes`, whose default is the topic's limit, or 1 MiB + 12 if the node does not answer within 2 s.

Spaces in a line are part of the record, but `--json` and `--key-separator` skip a line that has nothing else. UTF-16 input is refused. So are
lines that end in a lone CR, which `append` recognizes by a CR within the first record, before a further key separator, or between JSON objects. At an invalid or oversized line, `append` names it and
stops with exactly the earlier lines appended.
