#!/bin/bash
# KEDGE_STAGING is on a shared file system, as after the advice "set KEDGE_STAGING to a directory with more room". Each agent
# deletes every staging directory that it can flock. NFS keeps a directory's flock on the client that took it, and so does
# Lustre under localflock. So each agent deletes the files that the other nodes' ranks are writing, or have just restored.
# Checkpoints are skipped with the blame on logind, and one can be saved with files missing that its rank wrote without error.
# Right (promise 3): every checkpoint is saved whole; or such a KEDGE_STAGING is refused by name.
# Two FUSE mounts of one directory stand for two clients, and each node has its own host name, boot ID and disk. Needs: libfuse3-dev fuse3 pkg-config gcc.
# CONTROL=1 gives each node a directory of its own, through the same FUSE program.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l $T/view0 $T/view1'
build tiles.c tiles; build localfs.c localfs
mkdir server0 server1 view0 view1
./localfs server0 view0 2>/dev/null &
./localfs server${CONTROL:-0} view1 2>/dev/null &
within 120 mountpoint -q view0 && within 120 mountpoint -q view1 || no_setup "FUSE"
cat >on <<'END'
#!/bin/sh
exec unshare --uts --mount sh -ec 'hostname n$0; mount --bind boot$0 /proc/sys/kernel/random/boot_id; exec "$@"' "$@"
END
chmod +x on; for n in 0 1; do cat /proc/sys/kernel/random/uuid >boot$n; done
./on 0 true || no_setup "no namespaces"
for n in 0 1; do
    mkdir disk$n && truncate -s 2G image$n && mkfs.ext4 -q image$n && mount -o loop image$n disk$n || no_setup "no ext4 image"
done
for n in 0 1; do as=(./on $n); KEDGE_STAGING=$T/view$n agent n$n r$n a --dir $T/disk$n --memory 256MiB --nodes 2; done; as=()
within 120 are_up 2 || { [ -z "$CONTROL" ] && tail -qn1 n?.log | grep KEDGE_STAGING && right "refused"; no_setup "no cluster: $(tail -n 3 n?.log)"; }
launch_both() {
    KEDGE_STAGING=$T/view0 as_rank 0 2 $1 ./on 0 ./tiles $2 $3 >>out & a=$!
    KEDGE_STAGING=$T/view1 as_rank 1 2 $1 ./on 1 ./tiles $2 $3 >>out & wait $a $!
}
export SLOW=${SLOW:-2000} TILES=${TILES:-100}
launch_both first 1 ${STEPS:-6}; launch_both second 1 0
cut -c1-220 out
$K export --store $S exported >/dev/null 2>&1 && stored=", and the durable checkpoint has $(find exported/rank1/files -type f | wc -l) of rank 1's $TILES"
[ -z "$CONTROL" ] && grep -q 'has no path.*KEDGE_STAGING.*\(shared\|own\|local\)' out && right "refused"
saved=$(grep -c '^rank 0 saved' out) whole=$(grep -c "restored step .* with $TILES of" out)
echo "$saved of ${STEPS:-6} checkpoints were saved, with no fault; $whole of 2 ranks got all their files back$stored"
[ $saved = ${STEPS:-6} -a $whole = 2 ] || exit 1
