# A model under srun lost some of its arguments

Script: `srun-eats-arguments.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** `kedge run -- srun -n 2 model -m implicit -N 2` ran the model with neither argument, and ended with 0.

**Cause.** The program was the first word that Kedge could execute from its own directory and `PATH`. srun also looks in the working directory and that of `--chdir`, on each node.
So all words passed for srun's, and Kedge replaced those that place ranks.

**Fix.** The program is the first word that is neither an option nor its value, and Kedge has the list of srun's options. It looks for a file only after an option that it does not know,
such as most of mpirun's, and then also where the launcher does. It now reads srun's `-ln2` and Open MPI's `-c 2` as well.

**Tests.** The script, and `TestAProgramKeepsItsArgumentsWhereverItIs`.

**Cost.** The list. An option of a later Slurm falls back on the search.

**Not covered.** A program that this machine does not have, just after an unknown option with no value. Write `--` before it.
