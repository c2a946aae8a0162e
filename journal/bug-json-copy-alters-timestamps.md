# json-copy-alters-timestamps (open)

An independent tester (a model) found it. `read --json` prints a wrong timestamp for one above 9,223,372,036,854 ms, and a JSON copy stores or refuses it. Copy such topics with a client other than franz-go.

franz-go converts milliseconds to int64 nanoseconds, which overflows. No fix has been tried yet. `TestReadPrintsLargeTimestampExactly` is its expected-failure test.
