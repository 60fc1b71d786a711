# The line of a script that holds an output on another machine goes to a former file

Script: `test/privileged/outputs/remote-script-holds-output.sh`. A model wrote it for what [an earlier fix](script-holds-output.md) has left. The manual says that a script must open the output anew for each line.

**How it shows.** Without `kedge run`, the script's last line is only in `NAME.kedge-old`, and the model ends with 0.

**Still open.** The rank's kernel knows nothing of the script's descriptor. It is the same as that of a rank on a lost node, which must not reach the output. The line is written after Kedge's last process has gone. The earlier file has the ways that were weighed.
