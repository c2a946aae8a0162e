# A node's retry restored a retention limit that was being removed

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** A node repeated an alteration whose response it had missed, while another client's removal of that limit was being committed. The limit returned, and deleted later records.

**Cause.** The controller checked for a reversal before it confirmed its leadership, and built the command from the view after that. The creation of a topic and the start of a maintenance had the same gap.

**Fix.** Every request is checked against the view from which its command is built.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestRetryDoesNotUndoAChangeThatCommitsDuringItsPreparation` fails without the fix: the retries of an alteration and of a maintenance succeed.
