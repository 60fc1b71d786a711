#!/bin/bash
# A job takes over a campaign of the real SCR, whose map of files lists "state" and "extra". Its restarts also route an input. Its own checkpoints have only "state".
# Right (promise 3): a later restart is still given the input, and not the old "extra". CONTROL=1 has no map, so the user must touch the input.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
echo one | tee {state,extra}.{0,1}; echo mesh | tee input.{0,1}
mkdir -p .scr/scr.dataset.1
control || printf 'FILE\0\0\0\0\2%s\0\0\0\0\0%s\0\0\0\0\0' {state,extra}.0 {state,extra}.1 >.scr/scr.dataset.1/rank2file.0.0
export SCR_CURRENT=one
must restart state,extra,input checkpoint two state
control && touch -d tomorrow input.?
scr restart state,input
[ "$(got)" = "two mesh two mesh" ] || wrong "the restart read: $(got)"
scr restart state,extra
[[ $(got) != *one* ]] && right "only the input is routed"
wrong "one restart was given files of two checkpoints"
