# After a spare, the srun that collected the logs was refused

Script: `test/bugs/review/last-srun-refused.sh`. A model that tested the second round of fixes to `kedge run` found it. It came with [keeping ranks beside their outputs](spare-moves-local-outputs.md), and was never released.

**How it showed.** The model finished on a spare, and the script's last srun, which had `--distribution`, was refused. The next launch moved the ranks away from their logs, and the job was given up.

**Cause.** Any srun that might ignore the list of hosts was refused while the list was out of order, and made all later launches sort their nodes.
