# Planned rebuilds fired `ChurnlogTargetsNotMembers`

**Found by** an independent tester (a model) of the operator's tools, in [the fix that added the rule](not-ready-alert-never-fires.md).

**Symptom.** Machines were rebuilt in turn, each for 11 minutes. The alert fired after 30, in 2 of 2 runs with all times
divided by 15. One run in real time fired none, which was not traced.

**Cause.** It compared two counts per job, so its timer ran on while different machines were absent.

**Fix.** Each target that fails its scrapes has its own alert.

**Cost.** While a target is no member, the alert also names members that are down.

**Test.** "two machines are rebuilt in turn" in `alerts_test.yml`. Without the fix, the alert fires.
