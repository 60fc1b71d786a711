# The line of a script that holds an output on another machine goes to a former file

Script: `test/privileged/outputs/remote-script-holds-output.sh`, which is open. A model wrote it for what [an earlier fix](script-holds-output.md) has left. The manual says that a script must open the output anew for each line.

**How it shows.** Without `kedge run`, the script's last line is only in `NAME.kedge-old`, and the model ends with 0.

**Why no check can be sure.** The rank's kernel knows nothing of the script's descriptor. It is the same as that of a rank on a lost node, which must not reach the output. The line is written after Kedge's last process has gone. The earlier file has the ways that were weighed.

The script's second start was run under `strace`, with and without the holder. Each made the same 281 calls on the output's files, by kind and by error.

**Built, and undone.** The close copied the run's rows into the former file, and put that in place. The script passed, and so did nine of those about frozen and replaced ranks. But then a rank that had closed Kedge was held up on another machine, while its successor finished. Its last line overwrote the successor's, and the output had `1 2 total-of 1`. Without the change it had `1 2 total-of 2`. That breaks promise 15 for a program that keeps the rules, for the sake of a script that does not.

**Outcome.** The script and a rank on a lost node hold the same descriptor, and only one may reach the output, so the bug stays open. `TestAScriptMustNotHoldAnOutput` rehearses it. Its holder is a process outside the job, which outlives the killed launch as one on another machine would. `kedge rehearse` finds that the output differs, and calls the job exact once the holder opens the file for its line.

A rehearsal does not find a holder that has the file from before every launch. Its line is then missing from the unbroken run too.
