# Fuzzing the parsers

## Problem

Most formats have a checksum. A fuzzer that mutates raw bytes fails that check and never reaches the parser behind it.
Tests that flip bits have the same limit, so the code behind the checksums had only seen what its own writers produce.

## Choice

Each target corrects the checksums of its input, or builds the framing around it. Most also check a property: a round
trip, agreement with another implementation (franz-go, `time.ParseDuration`), the metadata invariants, equal replicas
across restarts, that a refusal changes nothing, or that a node releases a connection and stays usable.

Targets that need a whole node start a simulated one for each input, so a failure replays from that input alone.

`go test` runs the seeds. `make fuzz FUZZ_TIME=10m` runs each target for that long, and
`test/fuzz 10m internal/core/storage` only those under one directory.

## Findings

All are fixed, and each has a seed.

| Number | Target | Found by | Defect |
| ---: | --- | --- | --- |
| 1 | `segment.FuzzRestore` | fuzzing, within 1 s | An index whose block ends after its segment made `Read` panic. Neither the index nor the segment list was checked for order. |
| 2 | `segment.FuzzSegmentFile` | fuzzing, within 1 s | `Read` returned a batch with a negative record count, which lacks the requested offset. |
| 3 | `partition.FuzzApply` | reading the code | `Apply` stored such a batch, which lowers the end offset. |
| 4 | `catchup.FuzzCursor` | a seed | A cursor that names `../other` made the transfer unlink a file outside its directory. A negative size produced a request that every source refuses. |
| 5 | `cli.FuzzDecimalValue` | a seed | `4.1GB` was 4,099,999,999 bytes. |
| 6 | `auth.FuzzSecretFile` | fuzzing, after 43 s | A binary secret that begins with a UTF-16 byte order mark, as 1 in 32,768 random ones does, was decoded with replacement characters. Different secrets became equal, and 23 bytes passed as 32. |
| 7 | `core.FuzzPeerResponse` | a seed | A node without a view panicked on a response with deltas. Reading that code showed the same for a null delta. |
| 8 | `core.FuzzPeerResponse` | changing each byte of a seed | A view whose group names an unknown node made the status summary panic, and `PlanTrust` never ended with other invalid views. Loading a view or a delta now checks the references between rows. |
| 9 | `metadata.FuzzDelta` | fuzzing, within 1 s of fix 8 | A delta could give a new topic the name of a live one, which then vanished from the encoded view. |

A user could meet 5 and 6. The others need a valid checksum over invalid content, so a faulty writer or peer could cause
them, but a flipped bit or a Kafka client could not.

## Wrong guesses

- "Peer responses need no target, because a library decodes them." The defects were in the code that uses the result.
- "Recorded responses are good seeds." Their deltas were older than the caller's view, which skips them, and 59,681
  executions found nothing. With a newer view as a seed, about 200 changes of single bytes reached defect 8.
- Three failures were errors in the targets. `FuzzApply` did not correct the checksum of its batches, `FuzzPeerCall`
  tried to send CBOR that the encoder refuses, and after 167 s `FuzzSourceRequest` hit an assertion of its test machine
  on a range that a partition refuses.

The long runs of the targets that had already passed a short one found no defect in the product.

To show that the properties can fail, six checks were broken one at a time: the round of a probe response, the element
count of a layout, the SCRAM proof, the end of a login, the removal of carriage returns, and fix 6. The seeds alone
caught each.

## Long runs

47 targets ran 175,073,943 inputs in 885 worker-minutes without a failure.
Each had two workers, and four ran at a time on
each of three 8-core AMD EPYC virtual machines, with Go 1.26.8. Worker-minutes are twice the elapsed time, and overstate
the CPU time: the fuzzer's coordinators, builds and short trial runs shared those cores. Only a target's last run is listed.

| Package | Target | Worker-minutes | Executions | Findings |
| --- | --- | ---: | ---: | --- |
| `admin` | `FuzzRequest` | 15 | 302,953 | none |
| `auth` | `FuzzExchange` | 15 | 4,149,055 | none |
| `auth` | `FuzzPasswordFile` | 15 | 5,449,252 | none |
| `auth` | `FuzzSecretFile` | 15 | 618,317 | number 6 |
| `bench` | `FuzzMergeReports` | 15 | 2,030,077 | none |
| `catchup` | `FuzzCursor` | 15 | 2,949,536 | number 4 |
| `catchup` | `FuzzResponse` | 15 | 5,462,026 | none |
| `catchup` | `FuzzSourceRequest` | 15 | 3,500,863 | none |
| `cli` | `FuzzDecimalValue` | 15 | 2,080,132 | number 5 |
| `cli` | `FuzzLineFormat` | 15 | 1,723,856 | none |
| `cli` | `FuzzParseAddressList` | 15 | 1,595,514 | none |
| `cli` | `FuzzParseDuration` | 15 | 1,229,103 | none |
| `cli` | `FuzzParseSize` | 15 | 1,874,720 | none |
| `cli` | `FuzzParseTime` | 15 | 1,571,471 | none |
| `cli` | `FuzzRecordDocument` | 15 | 1,455,483 | none |
| `codec` | `FuzzReader` | 15 | 4,200,442 | none |
| `coordinator` | `FuzzAssignment` | 15 | 2,222,479 | none |
| `coordinator` | `FuzzCommand` | 15 | 1,776,031 | none |
| `coordinator` | `FuzzRequest` | 15 | 2,219,777 | none |
| `coordinator` | `FuzzState` | 15 | 1,047,101 | none |
| `core` | `FuzzHeartbeat` | 15 | 164,137 | none |
| `core` | `FuzzPeerCall` | 15 | 1,357,630 | none |
| `core` | `FuzzPeerResponse` | 15 | 375,560 | number 7, 8 |
| `forward` | `FuzzRequestFrame` | 15 | 106,501 | none |
| `forward` | `FuzzResponseFrame` | 15 | 116,517 | none |
| `kafka` | `FuzzLayout` | 15 | 2,894,835 | none |
| `kafka` | `FuzzLogin` | 15 | 299,394 | none |
| `kafka` | `FuzzRequest` | 30 | 1,985,965 | none |
| `kafka` | `FuzzTopicSetting` | 15 | 3,250,653 | none |
| `metadata` | `FuzzCommand` | 15 | 5,921,162 | none |
| `metadata` | `FuzzDelta` | 15 | 5,106,456 | number 9 |
| `network` | `FuzzReadFrame` | 30 | 10,652,484 | none |
| `partition` | `FuzzApply` | 15 | 2,230,815 | number 3 |
| `partition` | `FuzzRestore` | 30 | 7,573,094 | none |
| `raft` | `FuzzReadWrite` | 15 | 5,604,382 | none |
| `raft` | `FuzzStep` | 15 | 3,084,412 | none |
| `recordbatch` | `FuzzPayload` | 30 | 9,081,156 | none |
| `recordbatch` | `FuzzValidate` | 30 | 12,034,982 | none |
| `replica` | `FuzzReadProbe` | 15 | 1,672,123 | none |
| `storage` | `FuzzMarker` | 15 | 2,020,022 | none |
| `storage` | `FuzzReplayRecords` | 30 | 11,306,308 | none |
| `storage/segment` | `FuzzRestore` | 30 | 7,717,337 | number 1 |
| `storage/segment` | `FuzzSegmentFile` | 30 | 5,362,126 | number 2 |
| `storage/vfs` | `FuzzReadDocument` | 30 | 10,561,075 | none |
| `storage/wal` | `FuzzDamagedLog` | 30 | 2,174,537 | none |
| `storage/wal` | `FuzzReplay` | 30 | 9,636,400 | none |
| `transport` | `FuzzConnection` | 30 | 5,325,692 | none |

## Not covered

- The corpora of the large targets, such as `kafka.FuzzRequest`, were still growing when their runs ended.
- Peers are trusted. A node follows a well-formed lie, such as a consistent view that retires its replica.
- `kafka.FuzzRequest` has no controller and no coordinator, so it never encodes their successful responses.
  `coordinator.FuzzRequest` and `core.FuzzPeerCall` send requests to the real ones.
- `core.FuzzPeerResponse` damages no file and trusts no disk, so it never calls `repair.read` or `recovery.trust`.
- `admin.FuzzRequest` skips valid topics of more than 32 partitions. The admin client's decoding of responses has no target.
- `bench.FuzzMergeReports` does not correct the zlib checksum of a histogram, which a library decodes.
- `partition.FuzzRestore` does not correct the checksum of an active segment's index. `segment.FuzzRestore` does.
