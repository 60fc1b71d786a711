# A chain's successor ran in the wrong directory

Script: `test/privileged/launch/chain-moves-submit-dir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A script has `cd $SLURM_SUBMIT_DIR/run`. The successor gets another `SLURM_SUBMIT_DIR`, so its cd fails. It takes the job over, and runs the model in the wrong directory.

**Cause,** by the finder's reading. slurm/chain.go:96 submits from the directory and environment that the script has left.

**Fix.** The successor is submitted from `SLURM_SUBMIT_DIR`, so it gets the same one.

**Cost.** None.
