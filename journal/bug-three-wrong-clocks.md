# Three clocks that are wrong in turn can set the cluster time (open)

**Found by** reading, during [the fix for two clocks](bug-two-wrong-clocks.md).

**Symptom.** A controller leader has started on a wrong clock, and has had no agreement since. Two other clocks are then wrong by the same amount, and
swap within one message delay.

**Cause.** Unconfirmed readings may support the leader's estimate, even if that was never agreed.

**Failed attempts.** Requiring confirmed readings for every first agreement adds a round, and failed `TestChangingMinorityNeverAffectsAgreedTime`,
which allows three. Exempting an estimate that matches the leader's wall clock failed it too. Both were removed, to keep that limit.

**Test.** `TestThreeClocksThatAreWrongInTurnFormNoMajority` is an expected failure.
