# A marker write without space stopped the node

- **Found by** an independent tester (a model), as exits under injected `EDQUOT`.
- **Cause:** `handleSync` failed the store on any error from the write of a marker that is on a disk.
- **Fix:** after `ENOSPC` or `EDQUOT`, the write may use the reserve, and is repeated every 250 ms.
- **Cost:** the node acknowledges nothing until the write succeeds.
- **Test:** `TestMarkerWriteWithoutSpaceResumes`. Without the fix: "write the marker: ... no space left on device". The tester's run was not repeated.
