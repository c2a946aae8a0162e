# The test suites of franz-go and librdkafka

Our own tests check what we expect of Kafka. The clients' suites check what their authors expect, so each difference from Kafka in them is either fixed or listed here.

These ran on loopback against three nodes, and against three brokers of Kafka 4.4. They are not part of this repository.

| Passed, failed, skipped by the suite | churnlog | Kafka |
| --- | --- | --- |
| franz-go 1.22.6, the 37 tests of `pkg/kgo` that use a broker | 29, 2, 6 | 35, 1, 1 |
| librdkafka 2.17.0, 100 files | 85, 6, 9 | 90, 1, 9 |

All transaction tests pass: franz-go's `TestTxnEtl`, and librdkafka's 0055, 0061, 0098, 0103, 0129 and 0137. These are all the differences:

| Tests | Difference |
| --- | --- |
| `TestConsumeRegex`, `Test848RegexBrokerResolves` | No topic `__consumer_offsets` exists. Kafka failed the second too |
| Five of franz-go, which skip themselves | No share groups |
| 0109, 0115, 0119 | ACLs need a secured cluster, on which they pass |
| 0081: ACLs and SCRAM credentials | The same, and an ACL's user must exist |
| 0081: AlterConfigs, IncrementalAlterConfigs, DescribeConfigs of groups | Single brokers and consumer groups have no settings to change |
| 0081: authorized operations, which need a login | An ACL takes no permission from a role, and `ClusterAction` does not exist |
| One case each of 0194 and 0196 | A [quota](../docs/quotas.md) throttles for exactly the excess. These expect longer, as from Kafka's sampling windows |
| One case of 0045, with `group.protocol=consumer` | A regular expression takes effect with the first assignment, and in Kafka with the second |

franz-go ran with `KGO_TEST_RF=3 KGO_TEST_RECORDS=100000`. librdkafka ran with `TEST_KAFKA_VERSION=4.1.0 TESTS=N test-runner -L`, 4 default partitions and Kafka's own tools.
Its files for mock brokers and share groups are omitted, as are 0016, 0126 and one case of 0019, which contact other services. Kafka failed 0113.
