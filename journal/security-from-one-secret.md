# Security from one secret

## Problem

Machines are rebuilt 30 times a day with the same command line. Anything that must be issued per machine, or that expires,
becomes a step of every rebuild. These choices were made by reasoning and by running real clients, not by measurement.

## The certificate authority

| Option | Verdict |
| --- | --- |
| Store a CA in the metadata | A node needs it before it can join, and before `init`. |
| Derive an Ed25519 key | Deterministic by design, but browsers do not accept it in certificates. |
| Derive a P-256 key, and sign as RFC 6979 specifies | Chosen. Go 1.26 has both `ParseRawPrivateKey` and deterministic signatures. |

A node issues a certificate for any name in the TLS handshake. The alternative was a flag that lists bootstrap names, which
protects nothing: every node can issue any name. What failed: Java sends no server name without a dot, so it refused
`localhost` while Go, OpenSSL and curl accepted it. `localhost` is now always included.

Commands that hold the secret log in with a derived password, not a client certificate. The Kafka and admin listeners then
have one way to authenticate, and never ask a browser or Kafka client for a certificate.

## New users, without enumeration or the controller

A user must work through any node at once, logins must work without the controller, and nothing may reveal which names exist.

| Option | Verdict |
| --- | --- |
| Update the metadata at every login | A controller election would delay every new connection. |
| Update it if the user is unknown | The delay reveals unknown names, and a recreated user's new password is refused. |
| Update it before every refusal | Chosen. |

SCRAM sends the salt before the proof, so a node with old metadata would send the wrong one. The salt is therefore a hash of
the cluster ID and the name, for absent users too. Its cost is that a name keeps its salt across passwords. It also makes
`user create` idempotent without a token.

## librdkafka before 2.6.1

It repeats its own nonce in the last SCRAM message, and xdg-go/scram refuses that, as Debian 12's kcat showed. Accepting it
would take a proof check of our own. Kafka 4 refuses these versions too, and `PLAIN` over TLS works, so the error says that.

## Rotation

| Option | Verdict |
| --- | --- |
| One secret per line | Wrapped base64 or a private key would become several secrets, one of them a public header line. |
| A second file | Swapping two files is not atomic, and adding its flag needs a restart. |
| Typed PEM blocks in the one file | Chosen. The types also record the step, so a repeated command changes nothing. |

Links that the old secret authenticated must end, or its holder would remain a peer. Closing them together would look like
the death of every peer, so each link checks at random intervals of up to 10 s. In one run with 4 nodes, 24 partitions and
300 appends/s, the three steps took 5 s, all 10,800 records were acknowledged and read, and one partition changed its term.

## A storm of logins on one core

On one-core machines, about 500 simultaneous logins stalled a node's appends for 2.5 s. A login with TLS, SCRAM and Metadata costs a node 1.5 ms of a fast core, 40% of it in the handshake.
The fixed limit of 500 connections per second therefore took 75% of that core, and more than all of a slower one, so the run queue ahead of the loop grew without a bound.

The listener now yields after each connection, and waits three times as long as the run queue took, from 2 to 20 ms per processor. In these runs, one node was pinned to one core, 500 franz-go
clients logged in, and another appended for 6 s. Old and new alternated three times, on a busy machine.

| Core | Pacing | Slowest append | All logins |
| --- | --- | --- | --- |
| Whole | Fixed | 38 to 68 ms | 1.0 s |
| | By the run queue | 36 to 46 ms | 2.3 to 2.8 s |
| Shared with two busy processes | Fixed | 947 to 1,181 ms | 2.4 to 2.7 s |
| | By the run queue | 38 to 49 ms | 5.5 to 5.9 s |

A factor of 8 needed 5.4 to 6.6 s on the whole core, for a slowest append of 18 to 35 ms. Session resumption was not tried: new clients have no session, and it would let a connection outlast a rotated secret.

## Details: Limits before authentication

Each listener has its own limits, and authenticated connections do not count toward them.

| Limit | Value | Beyond it |
| --- | --- | --- |
| Connections | 1,024 | New ones wait. One without a TLS ClientHello is closed for them after 200 ms, and any but the oldest 512 after 3 s. |
| New connections | 50 to 500 per second and core, so that logins take about a third of a busy core | New ones wait. |
| Time | 10 s | Connection closed. |
| Input, with the TLS handshake | 32 KiB | Connection closed. |
| Kafka requests | 8, of 4 KiB each, or 8 KiB with a token | Connection closed. |
| Concurrent key derivations, per node | A quarter of the cores, at least 1 | The login waits up to 2 s. |

SCRAM costs a node no key derivation. `PLAIN` and HTTP Basic cost one for a wrong password and for the first use of a correct one.

## Details: Measuring the cost of TLS

These benchmarks run with and without TLS:

    go test -run '^$' -bench 'Frames|Produce|Fetch' ./internal/core/peer/network ./internal/api/kafka
    go test -run '^$' -bench Connect -benchtime 1x ./internal/api/kafka
