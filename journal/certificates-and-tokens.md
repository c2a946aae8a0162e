# Client certificates and tokens

## Problem

Companies already identify their services, with certificates or an OAuth issuer. A password for each was a second secret to rotate.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Permissions | The identity names an existing user | Roles from claims: deleting a user would revoke nothing, and ACLs refuse unknown users |
| A user without a password | Zero verifiers, which no password matches | A flag in the row: a new format without a new behavior |
| Subjects such as `system:serviceaccount:a:b` | A user without a password may have such a name | Mapping rules: one more language, in which two subjects can become one user |
| The library | go-jose, which adds no other module | go-oidc and keyfunc: the first is for ID tokens, and neither reads both a file and a URL with one refresh rule |
| An unknown key | Wait up to 2 s for a request that starts after the login, at most one per second. A failure is retryable | Refusing between refreshes: clients take a refusal as final, so a rotation would stop them |
| The expiry | The next request resets the connection, as in Kafka | Closing at the expiry: Java and franz-go re-authenticate only before their next request, so idle connections would be lost |
| A certificate on the Kafka listener | Refused in the handshake, which names no authority | Naming them: Java and Go then send no certificate of another authority, and see only a disconnect. A login without permissions for an unknown user: it would reveal the brokers |
| A certificate on the admin listener | Checked by the handler, and the handshake names the authorities | The Kafka listener's way: a browser would offer all its certificates, and an alert has no text |
| The clock | The cluster time. While that is unknown, a refusal for dates is retriable | The local clock, which came first: in the audit, one stepped clock refused valid tokens with a fatal error |
| A certificate and SASL | SASL wins, before the first other request | Refusing SASL: Kafka permits both |

## Measurements

`BenchmarkLogin`, one run on a busy machine: 0.20 ms to check a P-256 certificate, which the Kafka listener does twice per connection, and 0.08 ms for an RS256 token.
A request on such a connection costs one more reading of the clock.

One run of `TestClientsUseCertificatesAndTokensDuringRebuilds` failed: a removed node closed a connection in the millisecond in which librdkafka 2.14's timer began
its re-authentication. The client then queued its handshake without a socket, and waited 60 s. No record was lost. With tokens of 20 s the test meets that instant far more often than a deployment does.

Java 4.4 needs jose4j on its class path for `OAUTHBEARER`. It reports the alert as `SslAuthenticationException: Failed to process post-handshake messages`.
