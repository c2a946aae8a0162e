# ListGroups returned no group and no error

Found by three independent testers (models), of consumer groups, request histories and the known bugs. `group-listing.md` had the
case of a SIGTERM.

**Cause.** A node listed the groups only if its own Metadata had omitted the lister. A departing node also omitted itself, so its
client asked neither.

**Fix.** A response that omits the lister names its sender. Every node also records omitted nodes at each change of the cluster,
without a request.

**Rejected by reasoning.** If every broker always lists, a client that concatenates shows each group once per broker on a steady
cluster.

**Cost.** The oldest node stays in its own Metadata while it exits. All nodes list for 10 minutes after it was down or drained. A
listing could still be [empty after a restart of every broker](list-groups-empty-after-rolling-restart.md).

**Tests.** `TestMetadataNamesItsSenderOrTheLister` fails without the fix. `TestNodeRecordsAnOmittedListerWithoutAnyRequest` covers
the recording. Two reproductions held in 3 of 3 runs, and that with SIGTERM in 10 of 10.
