# A drain failed librdkafka's topic changes

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** After a drain of the node that Metadata named as the controller, 20 of 20 creations got NOT_CONTROLLER.

**Cause.** librdkafka neither retries that code nor looks for another controller while its connection lasts.

**Fix.** It is served until the node is removed or exits, and is then disconnected. Other clients are still redirected, because an exit can
interrupt a change.

**Cost.** A change of librdkafka that coincides with the exit can fail once.

**Test.** `TestLibrdkafkaChangesTopicsUntilTheNodeIsRetiredAndIsThenDisconnected` fails without the fix. The tester's reproduction held in 3
of 3 runs.
