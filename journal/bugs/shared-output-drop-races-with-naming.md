# A shared output loses rows if one rank names it while another drops it

Script: `test/privileged/outputs/shared-output-drop-races-with-naming.sh`.

**Found by** a model that tested the system.

**Class.** LOSS. The trigger is plain use, with no fault. It is a race.

**Promise.** outputs.md: several ranks may name one output if there are barriers around checkpoints and restores, and a dropped output goes on from its end when it is named again. Promise 15 says that whatever is cut is kept.

**How it shows.** At each step, each of four ranks names one output, appends a row, and drops it. The job saves its checkpoints and ends with 0, but the output lacks 6 to 20 of its 2,000 rows. Most of those are in cuts, and up to three were in neither the output nor a cut. Nothing is lost if the ranks take turns, or if barriers part the naming from the dropping. When the name is new, the same race makes calls fail, with "this run's file for the output has gone" or "cannot wait for another rank to fill".

**Cause.** By the code, `step_off` in client/c/outputs/moor.c takes a successful `rmdir` of `RUN.ranks` to mean that it is the last user, and then renames the file and removes the run. Nothing keeps `kdg_join_berth` in berth.c from making `RUN.ranks` again meanwhile. That rank joins the file which is being taken away, and may then make a new, empty one at its path.

**Release 0.5.0** has it too.

**Suggested fix.** Have the last rank hold a marker, such as `RUN.leaving`, from before its `rmdir` until the run is removed. A rank that joins must look for that after it has made its entry, and if it is there, withdraw, wait and join again.

**Fix.** None has been tried yet, and the script is expected to fail.
