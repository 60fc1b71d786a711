# A chain's successor silently loses the variables of `sbatch --export`

Script: `test/privileged/launch/chain-loses-exported-variable.sh`.

**Found by** a model that tested the system.

The class is WRONG, and the trigger is plain use: a script with `#SBATCH --export=NONE`, or with a default in `#SBATCH --export`, that the command line overrides.

**Promise.** A successor "starts in the same directory, with the variables that the first job was submitted with" (docs/run.md).

**How it shows.** The user submits the script with `--export=ALL,SCENARIO=warm`. The first job's model runs the warm scenario. Its successor resumes that state without the variable, runs the default scenario, and finishes with no warning. Likewise, `#SBATCH --export=ALL,X=2` beats the command line's `X=1` from the second job on.

**Cause.** `Chain.Submit` gives sbatch the right environment, but `request.sbatch` passes no `--export`, so the script's own line filters or overrides it. Only the store and the command are compared afterwards.

Release 0.5.0 has it too.

**Fix.** The successor is submitted with `--export=ALL`. Its environment has been through the first job's filter already.

**Test.** The script, which was expected to fail before the fix.

**Cost.** None.
