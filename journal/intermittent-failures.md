# Intermittent test failures

The problem: one test failed in CI and passed on the same commit elsewhere. No fix below lengthens a timeout or reruns a test.

## Methods

All runs used 6 cores of a machine with a load of 10 to 200.

| Method | Result |
| --- | --- |
| Reading the failure | The package had run for 125 s, and its timeout is 120 s. So the panic was only the end of a wait that never succeeded. |
| Repeating the failed test | Nothing in over 70 runs. The race needs a join that is faster than the start of a listener. |
| Sampling the suspected state every millisecond | Refuted the first guess, that a new node had briefly taken the oldest one for down. |
| A pause of 1 s at the suspected point | Reproduced the endless wait at once. The log of CI does not show the node's state, so that this was its cause is inferred. |
| Repeating whole packages, also on tmpfs | Found the other failures below. |
| Random pauses of up to 8 ms before a goroutine runs and after a write, by `go test -overlay` on the Go runtime | Nothing new |
| Reserving 3,000 port blocks beside 50 forks per second | No fork held a probed port for long enough, so the reservation is unchanged. |

## Causes

| Test | Cause | Fix |
| --- | --- | --- |
| `TestEachGroupIsListedByOneBroker` | [A new node took itself for restarted](bugs/new-node-lists-groups-twice.md). | In the product |
| `TestRetainedInputIsReadAndCountedOnce` | Retained input could keep the TCP receive window closed. | In the product |
| `TestMetricsAreWellFormedAndCountWork` | A node counts a user's bytes after it has sent the response. | The test waits for that series. |
| `TestDismissalThrottlesKafkaPython` | The test's own probe of the closing listener became a second connection. | It probes after the accept loop has ended. |
| `TestOnlyOneRequestWaitsForSilentController` | It counted a sync that was still queued on the core loop. | It waits for that loop. |
| `TestClientsTransformEachRecordExactlyOnce` | The sarama driver needed 80 ms per record, with one transaction each, and its input has a record every 50 ms. | A changed workload: up to 16 waiting records share a transaction. The faults and assertions are the same. |
| The fault harness | A write in progress added an entry to a store that was being deleted. | The deletion is repeated. |
| The runbook tests, from reading | A concurrent fork can hold a new script open, which fails its execution. | A child process writes the scripts. |

## What can still fail

- `TestClientsUseCertificatesAndTokensDuringRebuilds`, if a node exits in the instant of [librdkafka's re-authentication](certificates-and-tokens.md).
- `TestClientsSurviveNodeChanges`, by the [rest of kafka-go's race](bugs/kafka-go-send-races-refresh.md), or if a request of librdkafka [crosses an exit](bugs/planned-exit-harms-default-clients.md).
- Tests of a recovery, if a survivor is silent for 1 s. `TestRunbookRestoresAndRecoversRemoteSegments` failed once like that at a load of 150, and the product refused correctly. Starvation is the likely cause, but the node logged nothing more, so a hang is not excluded.
- The tests that set `disk-limit=1%`, on a volume that is less than 1% full, such as an empty tmpfs.
