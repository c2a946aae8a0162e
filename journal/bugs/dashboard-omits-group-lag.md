# The dashboard measured only 100 consumer groups

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** Beyond 100 groups, a stopped group with the most lag always showed `not measured`.

**Cause.** To bound its cost, every refresh read the offsets of the same 100 groups, those with the most members.

**Fix.** A refresh measures the 100 groups that had the highest lag, and 500 others round-robin. A lagging group is therefore found within
one cycle, and then stays. Only names are kept between refreshes, so no figure is outdated. In a cluster beyond these limits, groups
with a lower lag show `not measured` between their turns.

**Cost.** While the page is open, a refresh reads up to six times as many groups. The limit of 50,000 offsets is unchanged.

**Tests.** `TestDashboardMeasuresMoreConsumerGroupsThanItDetails` was the expected failure, with two unmeasured groups.
`TestLagSurveyFindsAndKeepsTheHighestLagAtABoundedCost` covers each limit.
