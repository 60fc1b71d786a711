# A job's standard input was dropped

Scripts: `ssh-loses-input.sh` and `here-document-dropped.sh`. A model that tested the launcher found the
first, and one that tested Kedge as a new user found the second.

**How it showed.** With `--shell`, or with input from a pipe or a here-document, the program read `/dev/null`. It ran with its
defaults or did nothing, and `kedge run` reported success.

**Cause.** Only a regular file can be read twice, so all else was left out. Over a remote shell, standard input was already in use to
tell the rank that its launch had ended.

**Fix.** What comes through a pipe or a socket is kept in an unnamed temporary file, and every launch reads that from the start. The pipe
is read only as fast as a launch takes it, so one that never ends neither blocks the start nor fills the disk. If the file cannot be
written, the job fails before the program sees an end of input. `kedge tether` takes a remote rank's input in lines with an end mark
of their own, so that the end of the connection still means that the launch is over. Passing the file's path would not have served a
pipe, or a file that the host cannot see.

**Tests.** The scripts, `TestEveryLaunchGetsAllOfAPipe` and `TestInputThatCannotBeKeptIsNotCutShort`.

**Cost.** Piped input takes room in `TMPDIR`. Like ssh and mpirun, `kedge run` now takes input from the pipe of a shell loop that calls it, unless it is given `</dev/null`.
