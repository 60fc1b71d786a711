# A real network file system, in namespaces of the script's own, which end with all its daemons and mounts. Needs root.
# The script defines `client DIR`, which mounts the file system and stays in the foreground.

# MooseFS and GlusterFS refuse 127.0.0.0/8 for their servers.
file_server=10.78.0.1
{ hostname localhost && ip link set lo up && ip address add $file_server/32 dev lo && mount -t tmpfs none /run; } || no_setup "no network"

# mount_nodes COUNT: each node of a local cluster gets a client of its own, and so does the script. All see theirs
# at $T/shared, if the cluster is started with `--binary $T/on-own-mount`.
mount_nodes() {
  local dirs=("$T/shared") dir i
  for ((i = 0; i < $1; i++)); do dirs+=("$T/mounts/of/node$i"); done
  for dir in "${dirs[@]}"; do
    mkdir -p "$dir"
    client "$dir" >>"$T/clients.log" 2>&1 &
    first_at_exit "umount --force --lazy --no-canonicalize $dir"
  done
  for dir in "${dirs[@]}"; do within 120 takes_writes "$dir" || no_setup "no mount: $(tail "$T/clients.log")"; done
  cat >"$T/on-own-mount" <<END
#!/bin/bash
[[ \$* =~ --name\ (node[0-9]+) ]] || exit
exec unshare --mount sh -c 'mount --bind "\$0" $T/shared && exec "\$@"' "$T/mounts/of/\${BASH_REMATCH[1]}" "$K" "\$@"
END
  chmod +x "$T/on-own-mount"
}
takes_writes() { mountpoint -q "$1" && dd if=/dev/zero of="$1/ready" count=1 conv=fsync; } 2>/dev/null
