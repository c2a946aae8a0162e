# A click on a consumer group selects other groups

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** A click on `orders` showed every group that reads the topic `orders`, and one on `app` also showed `app/eu`.

**Cause.** The link set a text filter over all columns. The links of topics did the same.

**Fix.** Both set `="NAME"`, which compares only the row's own name, exactly. The report's [second part](dashboard-omits-group-lag.md) is open.

**Cost.** None.

**Test.** `TestLinkSelectsOnlyItsOwnGroupOrTopic` fails without the fix.
