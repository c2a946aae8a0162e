# `read --json` altered large timestamps

**Found by.** An independent tester (a model), in the area operator.

**Symptom.** It printed a wrong timestamp for one above 9,223,372,036,854 ms, and a JSON copy stored that with exit status 0.

**Cause.** franz-go converts milliseconds to int64 nanoseconds, which overflows. 2^62 becomes 0, so the result does not always show it.

**Fix.** After each fetch, `read --json` asks ListOffsets for the first such timestamp. From that offset on, it fetches the batches again and
takes the timestamps from their bytes. franz-go cannot produce them either, so `append --json` refuses such a line, with the limit. The
tester's script demands a complete copy, and still fails for that refusal.

**Cost.** One more request per fetch of `read --json`. Not timed.

**Test.** `TestReadPrintsLargeTimestampExactly` fails without the fix. The refusal has no expected failure.
