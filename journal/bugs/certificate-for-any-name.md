# A certificate covers any name, and a salt outlasts its password

Open. Known from `security-from-one-secret.md`, and shown by an independent tester (a model) of the known bugs. A node's
certificate is valid for any requested name until the year 9999, and a user name keeps its SCRAM salt. Both matter only after a
key or verifier has leaked, or if the CA is trusted for other services.

No fix is kept, because each candidate breaks a documented property. Refusing unconfigured names stops every client that uses a
bootstrap name or a load balancer, and whoever has a node's key has read a process that also holds the CA's. An expiry lets a
wrong clock stop a cluster. A salt per password is sent before the login, so its changes reveal that a user exists, and a node
with old metadata would refuse a new user's correct password.

`--tls-cert-file` avoids the first part, and a new user name for each password the second.

**Tried.** A build that issued certificates only for configured names passed the test below, and failed `TestCertificateCoversTheHostThatClientDialed`.
Nothing in a handshake tells an unconfigured bootstrap name from an unrelated one. A build whose SCRAM reply had a salt per version of a user failed
`TestSCRAMSaltDoesNotRevealWhetherUserExists`. Both properties are documented for released versions. An expiry was not built.

**Tests.** `TestCertificateIsLimitedToConfiguredNames` and `TestSCRAMSaltChangesWithThePassword` are expected failures.
