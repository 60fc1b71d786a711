# A script with `set -e` got 70 behind `bash -c`

Script: `test/privileged/launch/strict-script-behind-shell-gets-70.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a script that is started through `bash -c`, and is relaunched after its model has finished.

**Promise:** R1, and run.md, which asks only for `set -e` of a script that skips a model which is done.

**How it shows:** The command is `bash -c 'ulimit -c 0; exec ./job.sh'`. The relaunch skips the model and ends well. `kedge run` gives up with 70, and so does every later run of the command.

**Cause:** `hidesFailures` (launch/command.go) opens a word only if all of it is a file's name. It does not look into a script that the text of `-c` names.

**Regression:** Yes, from 400fcfb5. Release 0.5.0 exits with 0.

**Suggested fix:** Judge the script that the last command of `-c` names. At least, have the message say that the outer shell needs -e too.

**Fix.** If the text of `-c` ends with an `exec`, that command is judged in its place. The message names the outermost shell.

**Test.** The script, which failed before the fix.

**Cost.** A model that runs before that `exec` is believed too.
