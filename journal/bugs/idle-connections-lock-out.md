# Idle connections locked clients out of a secured listener

Found by an independent tester (a model) of overload and security. Beside 6,000 connections that sent nothing, `read` timed out.

**Cause.** A full listener evicted only after 3 s, so it admitted 341 connections per second, and passing the backlog took 12 s.

**Fix.** A connection without a ClientHello is evicted after 200 ms. That left the same lockout to connections that are silent
after the handshake, so each later message gets 1 s. This second limit is suspended while others log in, because the clients of a
burst may share one CPU.

**Cost.** While the listener is full, a client that needs over 1 s for a step of its login can be evicted. Thousands of
connections that each complete a step per second still get 3 s; that was not tested.

**Tests.** `TestFullListenerSoonEvictsConnectionsWithoutClientHello` fails without the fix.
`TestConnectionThatIsSilentAfterItsHandshakeExpiresUnlessOthersLogIn` covers the second limit. The tester's reproduction held in 3
of 3 runs. A copy that completes the handshake failed on c7eabd0, and held in 3 of 3.
