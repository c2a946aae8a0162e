# MirrorMaker 2 could not update a mirror's settings

**Found by** an independent tester (a model) of connectors. Retention at an Apache Kafka source was raised from 20 s to 30 days.
The mirror in churnlog kept 20 s, and deleted all 1,000 later records. MirrorMaker logged only a warning.

**Cause.** It sends one IncrementalAlterConfigs that resets every setting which the source does not override. One unknown name
refused the whole request, even in a reset.

**Fix.** A reset of an unknown setting succeeds, because no topic has it. A list of Apache Kafka's names would break with its next release.

**Cost.** A misspelled name in a reset gets no error. `TestRefusedSettingIsNamedAndNothingChanges` asserted that error, and now
sets the name instead. A source that overrides an unsupported setting is still refused.

**Test.** `TestResetOfAnUnknownSettingDoesNotBlockOtherChanges` gets INVALID_CONFIG without the fix. The tester's reproduction held in one
of two runs. In the other, at a load average near 100, MirrorMaker logged no refusal, but the mirror kept its setting. That was not traced.
