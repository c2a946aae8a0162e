# A coordinator's exit can fail Java's asynchronous commits

Open. It is the part of `drain-fails-java-async-commits.md` that its fix only postpones, and follows from the same cause. I
did not measure it with the Java client.

A node that exits must end the connection, by NOT_COORDINATOR or by closing it. The client fails the commits in flight either way,
with a retriable error, and the classic group protocol has no response that moves a consumer otherwise. A consumer that commits
without a pause nearly always has one in flight. The next commit succeeds, and `commitSync` retries by itself.

Two more ideas failed on reading the client's source. A throttle time only moves the commits to its queue of unsent requests, which the disconnect
fails too. And responses that are written together with the error are not read, because the client takes one per connection and poll.

**Test.** The end of `TestCommittingJavaClientIsNotRedirected` is an expected failure.
