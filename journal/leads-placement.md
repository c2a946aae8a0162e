# Leads in placement that were no bugs

| Lead | Result |
| --- | --- |
| Deleting a topic whose first election awaits a dead node blocks that node's removal. | The deletion retires creating groups at once. `TestDeletedTopicThatAwaitsItsFirstElectionBlocksNoRemoval` passes without a change. |
| A move target in a crash loop is never aborted. | [Fixed earlier](bugs/crash-looping-target-blocks-drain.md). `TestTargetInACrashLoopBlocksNoDrain` passes, and no further form was tried. |
