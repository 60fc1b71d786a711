#!/bin/bash
# The store is backed up after the first allocation, and two more allocations save. The store is lost. The operator puts the backup back
# and runs `kedge recover`, and the job goes on with other nodes.
# Wrong: its next checkpoint gets an ID that a durable one has had, and that is lower than the last.
# Right (promise 5): the new ID is higher than all earlier ones.
# With CONTROL=1 the store is not lost.
. "$(dirname "$0")/../../lib/lib.sh" agents
allocation() {
  agent "$1"0 r0 "$2" --nodes 2; agent "$1"1 r1 "$2" --nodes 2; up 2
  play out "${1}0 ${1}1" "$3" durable && op drain --wait || no_setup "$(cat out)"
  stop "$1"0 "$1"1
}
allocation n one 10; cp -a "$S" backup
allocation n two 20; allocation n three 30
control || { rm -r "$S"; cp -a backup "$S"; }
op recover || no_setup "recover fails"
allocation m four 40
(($(saved_id out 40) > $(saved_id out 30))) && right "the IDs rise"
wrong "steps 20 and 30 had the IDs $(saved_id out 20) and $(saved_id out 30), and step 40 gets $(saved_id out 40)"
