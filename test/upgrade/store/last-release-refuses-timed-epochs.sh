#!/bin/bash
# OLD is release 0.6. It saves, and `kedge recover` takes its IDs from the clock. Today's release goes on from there. Then 0.6 is run again by mistake.
# Right: today's IDs are higher, and its job restores what 0.6 saved. The old agents and commands, which would count IDs wrongly, refuse
# the store and change nothing, even if its log is lost. CONTROL=1 leaves the mistake out.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2; done; up 2; }
why='use the release of Kedge that wrote it'
contents() { find "$S" n0 n1 -type f \( -path '*/log/*' -o -path '*/checkpoints/*' -o -name '*.record' -o -name '*.bundle' \) -exec cksum {} + | sort; }
refused() {
  local before; before=$(contents)
  K=$OLD/bin/kedge op_limit=100 op "$@" >said 2>&1 && wrong "the old release's $1 worked"
  grep "$why" said || wrong "$1 does not say why it failed: $(cat said)"
  [ "$(contents)" = "$before" ] || wrong "the old release's $1 changed the job's files"
}
K=$OLD/bin/kedge
start A; play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; op recover || no_setup "recover fails"
start B; play second "n0 n1" 20 durable || no_setup "$(cat second)"
stop n0 n1

K=$P/bin/kedge
start C; play third "n0 n1" 30 durable && [ "$(restored third)" = 20 ] || wrong "$(cat third)"
stop n0 n1
(($(saved_id third 30) > $(saved_id second 20))) || wrong "the ID $(saved_id third 30) came after $(saved_id second 20)"

if ! control; then
  before=$(contents)
  K=$OLD/bin/kedge agent n0 r0 D --nodes 1
  within 120 grep -q "$why" n0.log || wrong "the old agent does not say why it cannot start: $(tail -n 3 n0.log)"
  stop n0
  [ "$(contents)" = "$before" ] || wrong "the old agent changed the job's files"
  refused reset --yes
  refused recover
  mv "$S/log" lost-log
  refused recover
  rm -rf "$S/log"; mv lost-log "$S/log"
fi
start E; play fourth "n0 n1" && [ "$(restored fourth)" = 30 ] || wrong "$(cat fourth)"
right "the IDs rose, and the old release changed nothing"
