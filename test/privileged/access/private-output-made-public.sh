#!/bin/bash
# A model creates its output with mode 0600, under the usual umask 022. It runs under `kedge run --output`.
# Wrong: Kedge copies the rows into a file of mode 644, and puts that in the model's file's place. Every user can read them.
# Right (promise 10): the rows stay as private as the model made them. With CONTROL=1 there is no --output.
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
. "$HERE/users.sh"
flags=(--output stats.txt); control && flags=()
run "${flags[@]}" -- ../model 3 || no_setup "$(cat "$T/log")"
grep -q 'confidential 3' stats.txt || no_setup "no rows"
[ -z "$(exposed confidential)" ] && right "the other user can read nothing"
wrong "the model made its file with mode 600, and another user reads $(exposed confidential)"
