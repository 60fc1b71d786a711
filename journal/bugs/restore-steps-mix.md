# A restore in two steps got two checkpoints

Script: `restore-steps-mix`. A model that tested the clients and connectors found it.

**How it showed.** A program restored a mesh file, sized its field from that, and restored again. The nodes with the newest checkpoint joined in between,
so the mesh was of step 100 and the field of step 200. Both calls succeeded, and the mixture was saved.

**Cause.** Every round of a run chose the newest whole checkpoint afresh.

**Fix.** Once a run has restored, and until it commits, each later round gets the same checkpoint. If that can no longer be read, the restore fails
and asks for a new launch. Failing once and then choosing anew was considered, but a program that repeats only its last step would still get the mixture.

**Test.** The script.

**Cost.** A run that restores twice before its first save no longer gains from nodes that came back in between.
