#!/bin/bash
# After a job, the operator gives `kedge run --clean -- kedge verify`. Before that, another errand has the job's setting KEDGE_RUN_CLEAN.
# Wrong: the status is 0, and the node's disk still has the copies.
# Right: the flag frees the disk, as in release 0.5.0, and the setting does not. With CONTROL=1 the command is `kedge clean`.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
has_copies() { [ -n "$(find "$T/disk" -type f -size +400k)" ]; }
run -- ../rank 1 && has_copies || no_setup "the job"
KEDGE_RUN_CLEAN=true run -- kedge verify || no_setup "the first errand"
has_copies || wrong "a setting that is meant for the model has freed the disk"
if control; then run -- kedge clean; else run --clean -- kedge verify; fi || wrong "status $?"
! has_copies || wrong "the disk still has the copies"
right "the disk is free"
