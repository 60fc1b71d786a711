# Sourced after leads/hosts.sh. $T/view shows $T/job through faultyfs.c, whose faults are set by files in $T. Needs: libfuse3-dev fuse3 pkg-config.
read -ra fuse < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$T/faultyfs" "$HERE/faultyfs.c" "${fuse[@]}" || nope "libfuse3-dev"
mkdir "$T/view"
(cd "$T" && exec ./faultyfs job view 2>/dev/null) & fs=$!
trap 'rm -f "$T"/{hangs,slow,fails}; umount -l "$T/view"; kill $fs; cleanup' EXIT
within 20 mountpoint -q "$T/view" || nope "FUSE"
