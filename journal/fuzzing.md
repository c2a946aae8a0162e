# Fuzzing the parsers

## Problem

Most formats have a checksum. A fuzzer that mutates raw bytes fails that check and never reaches the parser behind it.
Tests that flip bits have the same limit, so the code behind the checksums had only seen what its own writers produce.

## Choice

Each target corrects the checksums of its input, or builds the framing around it. Most also check a property: a round
trip, agreement with another implementation (franz-go, `time.ParseDuration`), the metadata invariants, equal replicas
across restarts, or that a node releases a connection and stays usable.

`go test` runs the seeds. `make fuzz FUZZ_TIME=10m` runs each target for that long, and
`test/fuzz 10m internal/storage` only those under one directory.

## Findings

All are fixed, and each has a seed.

| Target | Found by | Defect |
| --- | --- | --- |
| `segment.FuzzRestore` | fuzzing, within 1 s | An index whose block ends after its segment made `Read` panic. Neither the index nor the segment list was checked for order. |
| `segment.FuzzSegmentFile` | fuzzing, within 1 s | `Read` returned a batch with a negative record count, which lacks the requested offset. |
| `partition.FuzzApply` | reading the code | `Apply` stored such a batch, which lowers the end offset. |
| `catchup.FuzzCursor` | a seed | A cursor that names `../other` made the transfer unlink a file outside its directory. A negative size produced a request that every source refuses. |
| `cli.FuzzDecimalValue` | a seed | `4.1GB` was 4,099,999,999 bytes. |

The first four need a valid checksum over invalid content, so a faulty writer or peer could cause them, but a flipped
bit could not. A Kafka client could not either, because `recordbatch.Validate` checks the record count.

Two failures were errors in the targets. `FuzzApply` did not correct the checksum of its batches at first, and
`FuzzPeerCall` tried to send CBOR that the encoder refuses.

## Runs after the fixes

28 targets ran 3,494,670 inputs without a failure. Each had one worker, on an 8-core machine whose load average
was above 100. These runs are short, so they exclude only shallow defects. A run of hours is still to be done.

| Package | Target | Seconds | Executions |
| --- | --- | ---: | ---: |
| `catchup` | `FuzzCursor` | 20 | 26,552 |
| `catchup` | `FuzzResponse` | 20 | 47,948 |
| `catchup` | `FuzzSourceRequest` | 20 | 15,856 |
| `cli` | `FuzzDecimalValue` | 15 | 8,790 |
| `cli` | `FuzzParseAddressList` | 15 | 2,886 |
| `cli` | `FuzzParseDuration` | 15 | 5,596 |
| `cli` | `FuzzParseSize` | 15 | 11,761 |
| `codec` | `FuzzReader` | 45 | 152,185 |
| `core` | `FuzzHeartbeat` | 20 | 1,270 |
| `core` | `FuzzPeerCall` | 90 | 109,733 |
| `kafka` | `FuzzRequest` | 105 | 17,207 |
| `metadata` | `FuzzCommand` | 45 | 96,526 |
| `metadata` | `FuzzDelta` | 45 | 251,861 |
| `network` | `FuzzReadFrame` | 45 | 350,122 |
| `partition` | `FuzzApply` | 105 | 75,510 |
| `partition` | `FuzzRestore` | 105 | 402,514 |
| `raft` | `FuzzReadWrite` | 45 | 185,874 |
| `raft` | `FuzzStep` | 45 | 57,719 |
| `recordbatch` | `FuzzPayload` | 105 | 454,593 |
| `recordbatch` | `FuzzValidate` | 105 | 594,356 |
| `storage` | `FuzzMarker` | 45 | 60,473 |
| `storage` | `FuzzReplayRecords` | 45 | 126,277 |
| `storage/segment` | `FuzzRestore` | 45 | 114,277 |
| `storage/segment` | `FuzzSegmentFile` | 45 | 78,403 |
| `storage/vfs` | `FuzzReadDocument` | 45 | 86,010 |
| `storage/wal` | `FuzzDamagedLog` | 45 | 17,372 |
| `storage/wal` | `FuzzReplay` | 45 | 121,515 |
| `transport` | `FuzzConnection` | 20 | 21,484 |

## Not covered

- The responses of peer methods and the JSON bodies of the admin API have no target. Libraries decode both.
- A decoded metadata view is not checked for references between its rows. `FuzzDelta` only requires a round trip.
- `partition.FuzzRestore` does not correct the checksum of an active segment's index. `segment.FuzzRestore` does.
