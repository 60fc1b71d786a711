# An upgraded VeloC job was given a checkpoint that it had left

Scripts: veloc-upgrade-abandoned-round and veloc-upgrade-abandoned-slow-name. A model that tested the libraries' fixes found the first, a regression of
[the search for 0.3.0's last round](veloc-upgrade-mid-round.md). The second is the same mistake in the plain search, and came from looking for it.

**How it showed.** A job pinned step 60, was rolled back, and came as far as step 80 with a corrected rate. After the upgrade it asked for version 60, and got the abandoned one with no error.

**Cause.** The library learned how far a name had come from the labels of the live checkpoints. Those of 0.3.0 name only the call, so there was no answer once a slow name's own checkpoints had gone.

**Fix.** The search is also told the version that the job's checkpoint has in its entries. It takes no checkpoint that the job has left at or below that version.

**Tests.** The scripts, which failed before.

**Cost.** None is known. The manual already said that only `kedge rollback` takes such a checkpoint.
