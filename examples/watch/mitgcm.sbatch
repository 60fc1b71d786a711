#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
# Each rank runs in a directory on its node, so a pickup never waits for the shared
# file system. With --prune, the disk never fills.
#
# Keep the inputs in input/. In data, set pChkptFreq, chkptFreq=0. and dumpFreq=0.,
# and use nIter0 and nEndIter. In data.diagnostics, set diagMdsDir to a shared
# directory's full path.
export LOCAL=/local/mitgcm
# Before the first submission: kedge init checkpoints
exec kedge run --store checkpoints --spares 1 --watch "$LOCAL/{rank}/pickup*.{step}.*" --prune -- srun --wait=20 sh -e mitgcm-rank.sh
