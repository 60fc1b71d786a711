#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Both nodes of one rack lose their mount of the store. The other rack's two have it, and the files are whole.
# Wrong: `kedge verify` asks only the first two, and reports a file as unreadable.
# Right (journal/bugs/verify-trusts-one-mount.md): a node that can read it is asked.
# With CONTROL=1 only one node loses it. Needs root, for mount namespaces.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
printf '#!/bin/bash\nexec unshare --mount %q "$@"\n' "$k" >"$d/apart"; chmod +x "$d/apart"
for n in n2 n3; do agent $n r1 A --restore-wait 4s; done; up 2
for n in n0 n1; do k=$d/apart agent $n r0 A --restore-wait 4s; done; up 4
run first n0 1 durable || nope "the run: $(cat "$d/first")"
holds status "j['leader'] in ('n2', 'n3')" || nope "the leader has moved"
blind=(n0 n1); [ -z "$CONTROL" ] || blind=(n0)
for n in "${blind[@]}"; do nsenter -t "${pid[$n]}" -m mount -t tmpfs none "$store" || nope "mount"; done
op verify --timeout 30s || exit 1
