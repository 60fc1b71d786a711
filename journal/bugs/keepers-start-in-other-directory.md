# Keepers started in another directory than their job

Script: `test/privileged/slurm/keepers-start-in-other-directory.sh`. A model found it in release 0.7.0.

**How it showed.** A script changed to its run directory, and gave `--agent "--topology racks.txt"`. Its keepers missed that file and failed in every allocation, so the large job drained by itself.

**Cause.** Keepers got the job's `--chdir`, which is where the script begins, though they do not run the script.

**Fix.** Their command first changes to the directory of `kedge run`. Another `--chdir` would have moved their log too. On a node that lacks the directory, they stay where they were.

**Cost.** None.
