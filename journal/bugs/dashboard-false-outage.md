# The dashboard reports an outage after a pause

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** A request that reached a node during a pause of 11 s got "6 of 6 partitions refuse appends", 21 ms after SIGCONT.

**Cause.** The peers had closed their links. The call to the controller leader ended with EOF, and the node counted every peer as down
until it had redialed. The document then kept that estimate for 2 s.

**Fix.** The overview asks again for 1 s before it shows an estimate. `status` still prints the first estimate, and says that it may be out of date.

**Cost.** In a real outage of the controller, a refresh takes 1 s longer.

**Test.** `TestOverviewReportsOnlyAnOutageThatOutlastsARedial` fails without the retries.
