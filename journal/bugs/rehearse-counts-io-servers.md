# A rehearsal refused a job whose I/O ranks do not use Kedge

Script: `test/privileged/rehearse/rehearse-counts-io-servers.sh`.

A model found it. The class is WRONG, and the trigger is plain use. It is a regression from c73aa478: 0.5.0 says EXACT.

A rehearsal of a sound job must exit with 0. outputs.md says to give Kedge a communicator without the I/O ranks. `kedge rehearse --resume-ranks 2 -- mpirun -n 3 ./model` then resumes exactly, on another layout, but exits with 22: "the resumed job saved on 1 ranks, and not on 2. Leave the number of ranks out of its script, and give --ranks". There is no script, and no value of the flag can pass.

`lacking` in internal/launch/rehearse/evidence.go compares the checkpoint's ranks with the number that the launcher was given. To compare them with the unbroken run's would still catch a script that ignores the flag.

**Fix.** The resumed run must save on the number that was asked for, or at least on another than the unbroken run did.

**Test.** The script, which failed before the fix.

**Cost.** None.
