#!/bin/bash
# A shell loop reads a list of cases from a file, and calls `kedge run` for each. The job does not read its input.
# Wrong: `kedge run` rewinds the file, whose offset it shares with the shell, so the loop runs the first case for ever.
# Right: each case runs once. CONTROL=1 gives `kedge run` /dev/null.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
[ -z "$CONTROL" ] || exec 3</dev/null
printf '%s\n' a b >cases; ran=
while [ ${#ran} -lt 3 ] && read -r case; do
  ran+=$case
  new_store "$T/$case" </dev/null
  timeout -k 10 100 "$K" run --store "$T/$case" -- true <&$((CONTROL ? 3 : 0)) || no_setup "status $?"
done <cases
[ $ran = ab ] && right "each case ran once"
wrong "the loop ran $ran"
