#!/bin/bash
# `kedge recover` and `kedge doctor` run out of their --timeout.
# Wrong: they exit with 3, for no agents, and with 11, for a check that has failed.
# Right: both exit with 6, or with 0 if they have finished.
# With CONTROL=1 `kedge recover` has time.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A --nodes 1; up 1
play first n0 10 durable || no_setup "$(cat first)"
kill -STOP "${pid[n0]}"
if control; then op recover --timeout 110s || wrong "recover fails"; right "it has finished"; fi
op recover --timeout 3s; recover=$?
op doctor --timeout 1ms --dir "$T/disk" --sample 2MB >said; doctor=$?
[[ $recover$doctor == [06][06] ]] || wrong "recover exits with $recover, and doctor with $doctor"
right "the time-outs are reported as such"
