# A full runtime directory stopped a node when its marker moved

- **Found by** a model that read the code, as a lead. It was reproduced on the simulated file system only.
- **Symptom and cause:** `SetDowngradable` moves the marker between two runtime directories. It took a lack of space for a failed disk, and the node exited.
- **Fix:** the old marker is still deleted, and `restoreMarker` repeats the write every second.
- **Cost:** until that succeeds, a restart counts as a reboot.
- **Test:** without the fix, `TestMarkerMovesAfterTheRuntimeDirectoryHasSpaceAgain` gets the failure "move the marker ... no space left on device".
