#!/bin/bash
# `kedge run --hosts --shell` starts a program one of whose arguments begins with #, as a label such as "#3" or a colour does.
# Wrong: the host's shell takes it for a comment. The program runs without it and all later arguments, saves that work, and the status is 0.
# Right: each rank gets the arguments as they were given, or the run is refused. With CONTROL=1 the label is "n#3".
. "$(dirname "$0")/../../lib/lib.sh"
new_store; build_rank
label='#3'; control && label='n#3'
# model LABEL STEP...
cat >model <<'END'
#!/bin/sh
printf '%s\n' "$@" >"arguments.$KEDGE_RANK"
exec ./rank 1 $3 $4
END
chmod +x model
timeout -k 5 100 "$K" run --store "$S" --hosts a1,a2 --ranks 2 --shell "$K local shell --dir $T/hosts" -- ./model --label "$label" 2 3 </dev/null >log 2>&1
status=$?
cat log
[ -e arguments.0 ] || { [ $status != 0 ] && ! control && right "refused"; no_setup "no rank ran"; }
printf '%s\n' --label "$label" 2 3 >given
cmp -s given arguments.0 && cmp -s given arguments.1 && right "the ranks got their arguments"
wrong "the model was given '$(xargs <given)', and got '$(xargs <arguments.0)'; status $status, with the durable steps $(steps durable)"
