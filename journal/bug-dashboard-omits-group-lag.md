# The dashboard measures only 100 consumer groups

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** Beyond 100 groups, a stopped group with the most lag shows `not measured`.

**Cause.** A refresh reads the offsets of at most 100 groups, most members first, to bound its cost.

**Fix.** Open, and not attempted. Ranking by lag needs the offsets of all groups. Measuring them in turns would need figures with an age.

**Cost.** None.

**Test.** `TestDashboardBoundsTheConsumerGroupsThatItMeasures` has the expected failure.
