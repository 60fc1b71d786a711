#!/bin/bash
# Two of three racks lose their mount of the store. The third has it, and the files are whole.
# Wrong: `kedge verify` gives up after two tries, and reports a file as unreadable.
# Right: a node that can read it is asked.
# With CONTROL=1 only one rack loses it.
. "$(dirname "$0")/../../lib/lib.sh" agents
printf '#!/bin/bash\nexec unshare --mount %q "$@"\n' "$K" >apart; chmod +x apart
for n in n2 n3 n4; do agent $n r2 A --restore-wait 4s; done; up 3
for n in 0 1; do K=$T/apart agent n$n r$n A --restore-wait 4s; done; up 5
play first n0 1 durable || no_setup "$(cat first)"
for n in n0 $(control || echo n1); do nsenter -t "${pid[$n]}" -m mount -t tmpfs none "$S" || no_setup "no mount"; done
op verify --timeout 110s || wrong "a whole checkpoint does not pass"
right "it passes"
