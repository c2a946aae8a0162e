# Tiny TLS records blocked the event loop

Found by an independent tester (a model) of overload and security. Records of one byte on 500 connections stopped a node for 3 to
5 s.

**Cause.** A reader yielded after four reads, which could hold 47,000 records.

**Fix.** It also yields every 128 records.

**Cost.** One more task per 128 records. The records still take the same CPU time.

**Test.** `TestReaderYieldsBetweenTinyRecords` fails without the yield. The tester's reproduction held in 3 of 3 runs, with pauses
of at most 132 ms. Each run still had 10 leader changes instead of 20, which I did not trace.
