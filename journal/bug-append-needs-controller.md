# append-needs-controller (open)

An independent tester (a model) found it. Without a controller, `append` times out on a topic whose batch limit is below the default. Pass that limit as `--max-batch-bytes`.

`fetchBatchLimit` falls back to the default, which also sizes the batches. No fix has been tried yet. It has no test yet.
