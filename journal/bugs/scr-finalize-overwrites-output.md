# SCR_Finalize copied the last checkpoint over the job's result

Script: `scr-finalize-overwrites-output.sh`. A model that tested the connectors found it.

**How it showed.** The final state went to the restart paths as an output. The flush at the end replaced it with step 3, and the
job exited with 0.

**Cause.** The flush took every file at the checkpoint's paths for an older one.

**Fix.** An output's entries name the checkpoint that it followed. The flush of that checkpoint leaves them alone, in this launch
or a later one, along with anything else there that is not an earlier checkpoint's. The design is in
[last-writers.md](../last-writers.md).

**Tests.** The script.

**Cost.** The last checkpoint is then only in the store.
