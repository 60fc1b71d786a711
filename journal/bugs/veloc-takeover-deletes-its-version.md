# A VeloC takeover deleted the version that it came from

Script: `test/privileged/veloc/veloc-takeover-deletes-its-version.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a takeover at version 10, the program writes 10 again and a rank dies. The other has already deleted the real library's link, so version 5 is offered from then on. The data files stay, but nothing names them.

**Cause,** by the finder's reading. `remove_old_link` runs before the checkpoint is saved (client/veloc/persistent.c:152).

**Fix.** A version's link stays until the checkpoint that replaces it is saved.
