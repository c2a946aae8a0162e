# Request headers took gigabytes

Found by an independent tester (a model) of overload and security. 400 headers of 1 MB took over 2 GiB.

**Cause and fix.** The server had Go's default limit of 1 MiB. It is now 16 KiB.

**Cost.** A browser with more cookies than that for the node's host gets status 431.

**Test.** `TestLargeHeaderIsRefused` fails without the fix. The tester's reproduction held in 3 of 3 runs, with at most 181 MiB.
