# An option's value was taken for the program

Script: `mpirun-option-value.sh`. A model that tested Kedge as a new user found it.

**How it showed.** With `mpirun --mca NAME true -n 4 ./model`, Kedge laid out the wrong number of ranks, and every launch failed.

**Cause.** The first word that names a command was taken for the program, unless it directly followed a known option. `--mca` takes two words, and `true` is a command.

**Fix.** Both words of such options are passed over, and so are the values of more options that name commands.

**Tests.** The script, and `TestAnOptionsValueIsNoProgram`.

**Cost.** None.
