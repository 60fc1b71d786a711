# A site's prolog saw the program's name

Script: `test/privileged/launch/site-prolog-sees-step-name.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** Results went to `results/model`, and not `results/ocean`, with status 0.

**Cause.** `slurm.Escorted` adds `--job-name`.

**Fix.** It does so only if `scontrol show config` answers, and names no prolog or epilog for tasks or srun.

**Cost.** One `scontrol` for each step. At such a site the step is named `kedge`.
