# With no agents, `kedge verify` missed a damaged manifest

Script: `verify-misses-twin.sh`. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** One of a manifest's two copies was damaged, or one of the newest log entry's. The verdict was "intact".

**Cause.** Only bundles were verified, and the reader of a manifest falls back on its other copy in silence.

**Fix.** Both copies are compared, by the code that mends them for the agents. A log entry may lack its second copy, since an allocation can end between the two.

**Test.** The script.

**Cost.** Two more small reads for each checkpoint.
