#!/bin/bash
# A watched job has its flags in a settings file. Its export is imported into a new store by `kedge run -- kedge import out`, as the command's help says.
# Wrong: the import is taken for the watched program. It is refused three times, since "the job is running", and `kedge run` gives up with 70.
# Right (launching.md: for a command of Kedge's that needs agents, "flags for a model, such as --watch, do not apply"): it is imported.
# With CONTROL=1 the import does not get the file.
. "$(dirname "$0")/../../lib/lib.sh" run
printf '[run]\nwatch = r.{step}\ndone = done.{step}\nstart-from = none\ncheck = 100000\n' >../conf
export KEDGE_CONFIG=$T/conf
run -- sh -c 'head -c 100000 /dev/urandom >r.1; touch done.1; sh ../await 1' >../log 2>&1 && op export ../out || no_setup "$(cat ../log)"
mkdir ../branch; cd ../branch
S=$T/second; new_store; run_flags=(--store "$S" --agent "--dir $T/disk")
! control || unset KEDGE_CONFIG
run -- kedge import ../out >../log 2>&1 || wrong "status $?: $(grep -m1 '^kedge: ' ../log)"
right "it is imported"
