#!/bin/bash
# The shared file system is down. Two members lose a node at once, and the same spare is the best for both.
# Right: each resumes during the outage, on a spare of its own. Afterwards the ensemble knows that none is free, and both finish.
# Needs: fuse3 libfuse3-dev gcc.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
printf 'c[1-2] north\nd1 south\ne1 centre\n' >>racks.txt
build_rank; build faultyfs.c faultyfs
mkdir job view one two
./faultyfs job view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
await mountpoint -q view
for m in one two; do
  new_store "$T/view/$m"
  (cd $m && exec kedge run --ensemble "$T/view/all" --store "$T/view/$m" --hosts a1,b1,c1,a2,b2,c2,d1,e1 --spares 2 --ranks 3 --shell ssh --agent "--topology $T/racks.txt" -- \
    sh -c '[ ! -e struck ] || exec ../rank +1 touchresumed awaitmended durable; exec ../rank +1 durable touchbegun await../fails +2 touchsaved awaitnever') >$m/log 2>&1 &
  launchers+=($!)
  await test -e $m/begun
done
sleep 6 # not for the verdict: a member that has yet to see the other's claim first tries that one's nodes, for 30 s each
touch fails
await test -e one/saved -a -e two/saved
for m in one two; do touch $m/struck "$(nodes_of $m | cut -d' ' -f2).off"; done
soon "a member has not resumed during the outage" test -e one/resumed -a -e two/resumed
[ "$(for m in one two; do nodes_of $m; done | xargs -n 1 | sort -u | wc -l)" = 6 ] || fails "the members share a node"
rm fails
none_is_free() { kedge ensemble view/all | grep -q 'Free nodes: -'; }
soon "a borrowed spare is still listed as free" none_is_free
touch {one,two}/mended
for launcher in "${launchers[@]}"; do wait "$launcher" || fails "a member did not finish"; done
grep -h '^kedge' {one,two}/log | cut -c1-200
right "both went on"
