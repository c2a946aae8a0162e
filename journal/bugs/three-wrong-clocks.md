# Three clocks that are wrong in turn could set the cluster time

**Found by** reading, during [the fix for two clocks](two-wrong-clocks.md).

**Symptom.** A controller leader has started on a wrong clock, and has had no agreement since. Two other clocks are then wrong by the same amount, and
swap within one message delay.

**Cause.** Unconfirmed readings may support the leader's estimate, even if that was never agreed.

**Fix.** Unconfirmed readings support only a time that is agreed. A majority of one needs no confirmation, so a single node is as fast as before.

**Cost.** A leader without an agreed time needs one more exchange, which nodes start after 20 to 250 ms. `TestChangingMinorityNeverAffectsAgreedTime`
allowed that round only if the leader's estimate was wrong, and now allows it if the estimate is not agreed. A leader cannot distinguish the two, so the
earlier limit required the bug. Its safety assertions are unchanged.

**Failed attempts.** Requiring confirmed readings for every first agreement adds a round, and failed `TestChangingMinorityNeverAffectsAgreedTime`,
which allows three. Exempting an estimate that matches the leader's wall clock failed it too. The second is also unsafe with five nodes.

**Test.** `TestThreeClocksThatAreWrongInTurnFormNoMajority` finds an agreement on the wrong time without the fix.
