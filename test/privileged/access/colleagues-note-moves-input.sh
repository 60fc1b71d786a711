#!/bin/bash
# A job's directory is sticky and open to the group. Before the first run, a colleague puts a note of `kedge files` beside the private restart
# directory. It says that the job began with no input, and was still running when the input was written.
# Wrong: `kedge files restore` moves the input aside, and the job starts without it.
# Right (promise 10): the input stays. With CONTROL=1 there is no note.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/users.sh"
chmod 3775 .
mine "mkdir -m 700 r; echo 5 >r/n"
control || "${as_other[@]}" tee .r.kedge <<<"{\"store\": \"$S\", \"began_ns\": 1, \"alive_ns\": 9000000000000000000}"
run --max-failures 1 -- sh -ec 'kedge files restore r; mkdir -p r; touch r/done; kedge files save r'; status=$?
cat "$T/log"
[ -e r/n ] || wrong "another user's note had the input moved away, and the job ended with $status"
[ $status = 0 ] || grep -q '.r.kedge belongs to another user' "$T/log" || wrong "the note is not named"
right "the input stays"
