# A line of a script that holds the output goes to a former file

A model found it in 0.5.0, on the real programs.

**How it showed.** A script's last line goes into `NAME.kedge-old`, with no word.

**Cause.** Without `kedge run`, a script on another machine that holds the file looks just like a rank on a lost node.

**Still open.** A read lease would show the holder in this script, which uses one kernel, but not on another machine, so it was not built. To finish the second run in the old inode would serve the script. But it would also serve a rank that has closed Kedge and frozen before its last line, which holds the same inode in the same way, and promise 15 shuts that out. To refuse every restore without `kedge run` would stop all jobs that launch themselves. [Earlier looks](../outputs-former-files.md) list other ways. The line is kept, in `NAME.kedge-old`.

**Test.** `test/privileged/outputs/script-holds-output.sh` is expected to fail.
