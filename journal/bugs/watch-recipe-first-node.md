# A job whose first node died kept its allocation, empty

Script: `watch-recipe-first-node.sh`. A model that tested Kedge as a new user found it.

**How it showed.** With the shipped recipes, Slurm showed the job as running until its time limit, with no script and no ranks.

**Cause.** `--no-kill` has Slurm keep such a job. The guards that notice it were started only with `kedge run --requeue`, which the recipes lack.

**Fix.** Every batch job has guards. They do what Slurm does without `--no-kill`: they requeue the job, or cancel it if Slurm says that it may not be requeued.

**Tests.** The script, and `TestAJobThatMayNotBeRequeuedIsCancelled`.

**Cost.** Every batch job has up to two more small steps.
