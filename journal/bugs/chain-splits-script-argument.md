# A chain's successor got half of its script's argument

Script: `test/privileged/launch/chain-splits-script-argument.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** The script gave "warm run" to the model in a variable. The successor's model got "warm", with no warning.

**Cause.** Slurm shows the arguments joined by spaces, and only those in the command of `kedge run` were checked.

**Fix.** They are read from the script's shell. After `exec kedge run` that is gone, so the job is refused at its start if a variable, like a word of the command, has several of the words that Slurm shows.

**Cost.** After `exec`, a script that exports `"$*"` is refused too.

**Not covered.** After `exec`, an argument with a space that reaches neither. Nothing then tells it from two arguments. Slurm does not show sbatch's `--signal` either.
