# kafka-python never dials a restarted node that is the only survivor

**Found by** an independent tester (a model) of the clients.

**Symptom.** One of three nodes got SIGTERM and was restarted. The other two were killed 20 s later. For the next 45 s, producers of
kafka-python 2.0.2 and 2.3.0 knew only those two, although all three were bootstrap addresses. They resumed when one of the two returned.
With `metadata_max_age_ms=3000`, both versions were connected to the survivor, which had no quorum. These results are from one run.

**Cause.** It is a [client defect](../../docs/clients.md#client-defects). Each Metadata response replaces the client's brokers, and
`ClusterMetadata.brokers` returns the bootstrap addresses only before the first response. The refresh at the exit omitted the node, and the
next one was due after 5 minutes.

**Not fixed.** The survivor gets no connection on which to answer. Two changes to the other nodes were rejected without a trial:

- Listing stopped nodes. `least_loaded_node` prefers a disconnected node to one with a request in flight, so a busy client would direct
  its metadata refreshes at a node that is down. It would not cover a node that joins later either.
- Forcing a refresh when a node returns. That takes an error or a disconnect, which [can fail a send](../handover.md).

**Test.** None.
