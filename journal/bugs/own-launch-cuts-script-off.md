# Without `kedge run`, a copy cut off a script on another machine

Script: `own-launch-cuts-script-off.sh`. A model that tested [a fix for programs that are started by hand](own-launch-keeps-stray.md) found it. It was never released.

**How it showed.** After a lost node, the script's last line was in no file.

**Cause.** The restore replaced the output by a copy, and only `kedge run` can say what a script on another machine has open.

**Fix.** That fix was undone.

**Test.** The script.

**Cost.** The older bug is open again.

**Since then.** [Each run has its own file](../a-file-for-each-run.md), so this is open again: `own-launch-cuts-script-off.sh`. The rank cannot see the script, and no `kedge run` can tell it. See [what was considered](../outputs-second-look.md#scripts-that-hold-the-output).

[Three more ways](../outputs-last-gaps.md#a-script-on-another-machine) were weighed later.

**Closed** for a script that holds the file from the job's first start, which [is now refused](../outputs-by-rule.md#a-script-out-of-sight). One that begins to hold it at a later start [keeps its lines in the former file](../outputs-former-files.md): `script-begins-to-hold-output.sh`. So does one that `kedge run` has started: `launched-script-holds-output.sh`.
