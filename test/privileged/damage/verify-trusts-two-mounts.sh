#!/bin/bash
# Both nodes of one rack lose their mount of the store. The other rack's two have it, and the files are whole.
# Wrong: `kedge verify` asks only the first two, and reports a file as unreadable.
# Right (journal/bugs/verify-trusts-one-mount.md): a node that can read it is asked.
# With CONTROL=1 only one node loses it. Needs root, for mount namespaces.
. "$(dirname "$0")/../../lib/lib.sh" agents
printf '#!/bin/bash\nexec unshare --mount %q "$@"\n' "$K" >"$T/apart"; chmod +x "$T/apart"
for n in n2 n3; do agent $n r1 A --restore-wait 4s; done; up 2
for n in n0 n1; do K=$T/apart agent $n r0 A --restore-wait 4s; done; up 4
play first n0 1 durable || no_setup "the run: $(cat "$T/first")"
holds status "j['leader'] in ('n2', 'n3')" || no_setup "the leader has moved"
blind=(n0 n1); [ -z "$CONTROL" ] || blind=(n0)
for n in "${blind[@]}"; do nsenter -t "${pid[$n]}" -m mount -t tmpfs none "$S" || no_setup "mount"; done
op verify --timeout 110s || exit 1
