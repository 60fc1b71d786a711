# A chain's successor inherited what the script had exported

Script: `test/privileged/launch/chain-inherits-exports.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The first model gets `OPTS=-x`, and its successor `-x -x`.

**Cause,** by the finder's reading. internal/launch/slurm/resubmit.go:119: the successor gets the script's environment.

**Fix.** The successor is submitted with what the script's shell started with, read from `/proc`. After `exec kedge run` no process has that, and Slurm 22.05 has no command that gives it out. So the successor also gets a hash of each of its predecessor's values. If its script has added the same whole words to one again, `kedge run` takes that back, and says so. A first version took back any repeated text, and would have made `YEAR=11` into 1.

**Cost.** After `exec`, other changes that build on the old value, such as a counter, still carry over, and the script's own commands see the doubled value. A script that computes the list `1` and then `1,1` gets `1` back. Without `exec`, none of this arises.
