# A header that is written to an empty file of --output came at each launch

A model found it, on the real programs.

**How it showed.** A model wrote its header whenever the file was missing or empty. After two kills the output had it three times, with status 0.

**Cause.** Each launch's file began empty, and all that the model wrote after its restore was added to the saved rows.

**Fix.** If the checkpoint says that the file was closed at the call, and the launch's is empty and closed, the restore puts a copy of the saved rows there. A model may still begin the file anew with its first row, as it could before. Kedge takes that to have happened only if both ends of the copy have gone.

To drop a first line that equals the output's would be a guess, since each frame of a trajectory begins alike.

**Test.** `test/privileged/outputs/header-for-empty-file-comes-twice.sh` failed before the fix.

**Cost.** One more copy of such an output at each restore, which lasts for the launch (reasoned).

**Elsewhere.** A model that keeps the file open, and asks for its length after the restore, still sees an empty one. Kedge cannot fill a file under a descriptor that may not append. `kedge_output_path` serves that model.
