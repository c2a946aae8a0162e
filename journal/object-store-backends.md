# The backends of the object store

minio-go adds 1.6 MB to the binary, and about 1 ms to each start. The contract tests and six kinds of network fault pass against SeaweedFS 4.18 and MinIO 2025-01-20.
No test has used AWS itself. The cloud role is tested only against a mock on loopback.

Reading the client's source changed these choices:

| The client | Consequence | Choice |
| --- | --- | --- |
| Ends a listing or a deletion without an error when its context ends | An empty page means that no object exists | Return the context's error |
| Accepts status 200 for a ranged GET | Bytes from the wrong position | Require a `Content-Range` that starts at the position |
| Lets net/http read a body after the request has returned | A read of a segment that the caller has released | Detach the body under a mutex |
| Runs `credential_process` from a credentials file, and signs nothing if the file has no keys | An identity that nobody selected | Read only the three keys, with the same INI library |
| Makes ten attempts | Timeouts that the simulator cannot see | One attempt; the core retries |

Payloads are not signed, because the uploader reads each object back and compares its digest.

## What failed

The directory backend deleted a directory once it was empty, and accepted that a concurrent write to it could fail, because uploads retry.
The probe of `remote-storage set` does not retry, and all nodes write to one directory at once. An end-to-end test failed, and 9408c0a fixed it.

One run of `make test-s3` failed, and its output was not kept. 14 runs of the backend's tests and 12 of the end-to-end test on a busy machine did not repeat that, so its cause is unknown.
They showed one dependence on timing. SeaweedFS accepts a first write at once, but creates its other volumes only 15 s after its start, and blocked the second write for 19 s. A node's request times out after 10 s.
The tests now start after that second write.
