# Which encodings of a batch to refuse

**Problem.** Validation accepted whatever the Go decoders read. librdkafka silently skipped the records in the second member of an acknowledged gzip batch.

**Method.** 86 constructed batches went to a node of the third release, each to its own partition and followed by a plain batch. It refused 24. The other 62 were read
with Java 4.4, librdkafka 2.0.2 and 2.14, kafka-python 2.0.2 and 2.3, franz-go, sarama, kafka-go and kafkajs (which has only gzip), and compared by count and checksum.

| Form | Result | Now |
| --- | --- | --- |
| Two gzip members | Both librdkafka versions deliver the first member and continue, **without an error** | Refused |
| An empty first gzip member | librdkafka 2.14 skips the batch; 2.0.2 aborts the process in an assertion | Refused |
| Two zstd frames, or an empty or skippable first one | kafka-python fails | Refused, and so is a further empty or skippable frame, which all read |
| xerial versions other than 1 and 1 | kafka-python 2.0.2 fails | Refused |
| An LZ4 block with fewer than 5 last literals, or a match that starts in the last 11 bytes of a full block | Java, librdkafka and kafka-python fail | Refused |
| An empty LZ4 block between two others | Java reads a wrong record length | Refused |
| A record length with padding | sarama fails | Refused |
| A header key that is not UTF-8 | kafka-python fails | Accepted: `read --json` and `append --json` document such keys |
| A zstd frame above 1 MiB without its size | kafka-python fails | Accepted: a streaming encoder cannot know the size |
| gzip header fields; empty xerial blocks; wide snappy literals and far copies; LZ4 checksums and 4 MiB blocks; zstd windows up to 128 MiB, empty blocks and the dictionary ID 0; unknown attribute bits | All read them | Accepted |

Trailing bytes, dictionaries, wrong content sizes and oversized blocks were refused already. With the new rules, all clients read the 44 accepted batches, apart from the two rows above.
The producers of Java, both librdkafka versions and kafka-python 2.3 had no batch refused with any codec.

**Choices.** The LZ4 specification forbids a match in the last 12 bytes of *every* block. The decoders check that only against their buffer, so a short block with such a match is read by all and stays accepted.
The rules apply only to new batches. Time lookups decode stored ones as before.

**Test.** `TestEncodingsThatAConsumerMisreadsAreRefusedButStayReadable`.
