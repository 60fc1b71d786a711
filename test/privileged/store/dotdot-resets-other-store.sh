#!/bin/bash
# A campaign has its store in campaign/store. A trial lies on another file system, with scratch/trial/store beside its working directory
# scratch/trial/work, and campaign/trial is a link to that directory. The operator goes there by the link, where `ls ../store` shows the
# trial's store, and runs `kedge reset --store ../store --yes`.
# Wrong: Kedge takes the .. off the shell's $PWD, and not as the kernel does. It deletes the campaign's checkpoints and its pin, and leaves the trial's.
# Right (promises 8 and 11): the path means what it does to every other program, or is refused. The campaign keeps its checkpoints.
# With CONTROL=1 the operator goes to the same directory by its real name.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir -p campaign scratch/trial/work && ln -s "$T/scratch/trial/work" campaign/trial
fill() {
  S=$1 store_made=
  agent n0 r0 one; agent n1 r1 one; up 2
  play out "n0 n1" "${@:2}" && op drain --wait || no_setup "$(cat out)"
  stop n0 n1
}
fill "$T/scratch/trial/store" 5
fill "$T/campaign/store" p9000 9010
if control; then cd scratch/trial/work; else cd campaign/trial; fi
[ ../store -ef "$T/scratch/trial/store" ] || no_setup "../store is not the trial's"
"$K" reset --store ../store --yes
left=$(steps durable --store-only)
[ "$left" = "9000 9010" ] && right "the campaign has steps $left"
wrong "the campaign has lost its checkpoints ($(find "$S/checkpoints" -type f | wc -l) files are left), and the trial still has step $(S=$T/scratch/trial/store steps durable --store-only)"
