# chain-inherits-exports

Script: `test/privileged/launch/chain-inherits-exports.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The first model gets `OPTS=-x`, and its successor `-x -x`.

**Cause,** by the finder's reading. internal/launch/slurm/resubmit.go:119: the successor gets the script's environment.

**Fix.** None has been tried yet, and the script is expected to fail.
