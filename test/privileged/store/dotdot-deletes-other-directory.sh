#!/bin/bash
# A job's working directory, scratch/work, is reached by the link home/run. Its script saves ../restart with `kedge files`, which is scratch/restart
# to the model and to every other program. The user also has a directory home/restart, of their own.
# Wrong: Kedge takes the .. off the shell's $PWD. It saves home/restart as the checkpoint, so the model's state is in none, and
# `kedge files restore --delete` then deletes a file that the user has put in home/restart since.
# Right (promises 3 and 8): the path means what it does to the model, or is refused.
# With CONTROL=1 the job is started in the same directory by its real name.
. "$(dirname "$0")/../../lib/lib.sh"
new_store; mkdir -p home/restart scratch/{work,restart}; ln -s "$T/scratch/work" home/run
echo old >home/restart/notes
cat >round.sh <<'END'
#!/bin/bash -e
at=$(kedge files restore --delete ../restart)
echo round >>../restart/state
kedge files save --after "$at" ../restart
END
chmod +x round.sh
if control; then cd scratch/work; else cd home/run; fi
run() { timeout -k 5 50 "$K" run --store "$S" --ranks 1 --max-failures 1 --agent "--dir $T/disk" -- "$T/round.sh"; }
run || right "the job is refused"
echo new >"$T/home/restart/thesis"; rm "$T/scratch/restart/state"
run || no_setup "the second run fails"
rounds=$(wc -l <"$T/scratch/restart/state")
[ "$rounds" = 2 ] && [ -e "$T/home/restart/thesis" ] && right "the state came back, and the user's directory is untouched"
wrong "both runs gave 0; the state has $rounds of 2 rounds, and home/restart has: $(ls "$T/home/restart" | paste -sd' ')"
