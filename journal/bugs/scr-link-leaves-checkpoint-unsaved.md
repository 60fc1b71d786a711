# One link left a whole SCR checkpoint unsaved

Script: `test/privileged/scr/scr-link-leaves-checkpoint-unsaved.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a purge).

**How it showed.** With default settings and no shared file, one symbolic link in a routed directory makes Kedge save none of the checkpoint's files. The calls succeed in silence, and it is "durable". After a purge the job cannot restart. Only its name in `kedge list` hints at this, and the manual does not.

**Cause,** by the finder's reading. `can_be_held` (client/scr/gather.c:127, 141).

**Fix.** A link is saved as its text, and a pipe is made again. Only `SCR_CACHE_BYPASS=1` leaves a checkpoint [without a copy](../holding-every-scr-file.md).
