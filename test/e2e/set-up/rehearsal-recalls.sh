#!/bin/bash
# Three jobs with a remembered set-up are rehearsed. Right: the whole one is EXACT after a relaunch that recalls it, one that
# leaves a result out has a BAD RESTART, and one whose set-up cannot be recalled at that step has NOTHING PROVEN.
. "$(dirname "$0")/../../lib/lib.sh" set-up

# rehearse NAME STATUS WORDS [FLAG...]
rehearse() {
  mkdir "$1" && cd "$1" || no_setup "no directory"
  STEPS=3 KB=300 "$K" rehearse --ranks 2 "${@:4}" -- "$T/model" >"$T/$1.log" 2>&1
  [ $? = "$2" ] && grep -q "$3" "$T/$1.log" || wrong "$1: $(cat "$T/$1.log")"
}
whole() { rehearse whole 0 'recalls its set-up agrees too' --checkpoints 2; }
forgetful() { FORGETFUL=1 rehearse forgetful 20 'recalled its set-up'; }
dated() { DATED=unused rehearse dated 22 'another state'; }
episodes whole forgetful dated
right "each has its verdict"
