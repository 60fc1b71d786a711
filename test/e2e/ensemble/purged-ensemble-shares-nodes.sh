#!/bin/bash
# A member of an ensemble on --hosts runs for weeks. A purge takes the ensemble's files, which are written once and never touched. Another member then starts.
# Wrong: it takes the empty directory for a new ensemble, and starts its agents on the nodes of the member that is running.
# Right (ensemble.md, "Each member has its own nodes"): it gets other nodes, or is refused. With CONTROL=1 there is no purge.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one two
member() {
  env -C "$1" kedge run --ensemble "$T/place" --hosts 'a[1-2],b[1-2]' --shell ssh --ranks 2 --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" "$2" 3 >>"$1/log" 2>&1
}
member one 1 &
soon "the first did not save" said one 'saved step 1'
control || find place -type f -delete
member two 2 &
soon "the second did not start" said two 'starting agents on|^kedge: '
[ "$(first_nodes_of two)" != "$(nodes_of one)" ] || wrong "both members have the nodes $(nodes_of one)"
right "the second has the nodes $(first_nodes_of two)"
