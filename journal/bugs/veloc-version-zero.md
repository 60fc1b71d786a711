# One early crash barred the loop of VeloC's manual for good

Script: veloc-version-zero. A model that tested the clients found it.

**How it showed.** That loop saves version 0, and restarts only from a version above 0. After a crash in the first interval it began again, and all of its checkpoints were refused, in every later launch too.

**Cause.** A run had to restart from something before it could write a name that the job has.

**Fix.** A run that `VELOC_Restart_test` has offered version 0, and that checkpoints without any restart, may begin again, as long as it writes [no version earlier than a saved one](veloc-crash-before-slow-name.md).

**Test.** The script, which failed before.

**Cost.** The checkpoint before is pinned, since a program may also save all of its work as version 0.
