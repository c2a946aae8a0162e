# A downgrade to the first release hung while another node was down

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** With one node of five down, `node wait --caught-up` repeated `route not found: "/readyz/voters"`, and the host stayed in maintenance.

**Cause.** Since [caught-up-under-first-release](caught-up-under-first-release.md), the command asks the node itself under a controller of an earlier
release. The first release lacks that route, so only a healthy cluster ended the wait.

**Fix.** Without the route, the command reads `/v1/local/replicas` of the live nodes. Each replica of the node must be a leader, or a follower that has
synced the log which its leader had at the first comparison. Accepting the missing route as a success would have brought back the earlier bug.

**Cost.** In that case each poll sends one request to every live node, and the client must reach the leaders' admin addresses.

**Test.** `TestCaughtUpWaitComparesAFirstReleaseNodeWithItsLeaders`. Without the fix, the three cases whose wait must end fail.
