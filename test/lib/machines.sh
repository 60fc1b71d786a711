# Machines with Debian's kernel, under QEMU's software emulation, on a network of the script's own. Each has a real sshd, a disk at /disk,
# and this machine's /usr, $P and $T, read-only. The script must have own-mounts and own-network.
# The packages in the directory $DEBS are added to their /usr, and are not installed here. One must be a linux-image.
# Needs: root, qemu-system-x86 busybox-static cpio kmod openssh-server
declare -gA machine_pid machine_number
mkdir -p "$T/extra/usr"/{lib,bin,sbin}
for dir in lib bin sbin; do ln -s usr/$dir "$T/extra/$dir"; done
for deb in "${DEBS:?}"/*.deb; do dpkg --fsys-tarfile "$deb" | tar -x --keep-directory-symlink -C "$T/extra" || no_setup "cannot unpack $deb"; done

# prepare_machines NAME...: the first has the address 10.79.0.1, and so on.
prepare_machines() {
  local name number=0 module
  kernel=$(ls "$T/extra/lib/modules")
  depmod -b "$T/extra" "$kernel" || no_setup "no modules"

  echo "127.0.0.1 localhost $(hostname)" >"$T/hosts"
  for name; do machine_number[$name]=$((++number)); echo "10.79.0.$number $name" >>"$T/hosts"; done
  { mount --bind "$T/hosts" /etc/hosts && ip link add switch up type bridge && ip address add 10.79.0.254/24 dev switch; } || no_setup "no network"

  mkdir -p "$T/initrd"/{etc,root/.ssh,modules}
  cd "$T/initrd" || no_setup "no directory"
  ssh-keygen -q -t ed25519 -N '' -f root/.ssh/id_ed25519 && cp root/.ssh/{id_ed25519.pub,authorized_keys} || no_setup "no key"
  echo "* $(cat root/.ssh/id_ed25519.pub)" >root/.ssh/known_hosts
  printf '%s\n' "BatchMode yes" "KexAlgorithms curve25519-sha256" >root/.ssh/config
  printf '%s\n' "root:x:0:0::/root:/bin/bash" {sshd:*:105,_rpc:*:106,statd:*:107,nobody:*:65534}":65534::/:/bin/false" >etc/passwd
  printf '%s\n' root:x:0: nogroup:x:65534: >etc/group
  echo "root:NP:1::::::" >etc/shadow
  cp -a "$T/hosts" /etc/{alternatives,netconfig,protocols,services,rpc} etc && cp /bin/busybox . || no_setup "no files"
  for module in $(modprobe -d "$T/extra" -S "$kernel" -a --show-depends virtio_{pci,net,blk} 9pnet_virtio 9p overlay | awk '!seen[$2]++ { print $2 }'); do
    cp "$module" modules && echo "${module##*/}" >>modules/order
  done
  cat >init <<EOF
#!/busybox sh
set -e
for module in \$(/busybox cat /modules/order); do /busybox insmod /modules/\$module; done
share() { /busybox mkdir -p "\$2"; /busybox mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 "\$1" "\$2"; }
share usr /host-usr; share script "$T"; share prefix "$P"
/busybox mkdir -p /usr /proc /sys /dev /disk /tmp /run/sshd /run/rpcbind /var/lib/nfs
/busybox mount -t overlay -o "lowerdir=$T/extra/usr:/host-usr" usr /usr
for dir in bin sbin lib lib64; do /busybox ln -s usr/\$dir /\$dir; done
export PATH=/usr/bin:/usr/sbin
ln -s /run /var/run; chmod 755 /
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mkdir /dev/shm; mount -t tmpfs shm /dev/shm; ln -s /proc/self/fd /dev/fd
mount -t ext4 /dev/vda /disk
hostname \$name; ip link set lo up; ip link set eth0 up; ip address add 10.79.0.\$number/24 dev eth0
/usr/sbin/sshd -e -f /dev/null -h /root/.ssh/id_ed25519 -o "SetEnv PATH=$P/bin:/usr/bin:/usr/sbin"
exec /busybox sh -c 'while :; do /busybox sleep 1000; done'
EOF
  chmod +x init && find . | cpio --quiet -o -H newc >"$T/initrd.cpio" || no_setup "no image"
  cd "$T" || no_setup "no directory"
}

# power_on NAME: its disk is new, unless $T/NAME.disk is there.
power_on() {
  local number=${machine_number[$1]} shares=() share
  [ -e "$T/$1.disk" ] || mkfs.ext4 -q "$T/$1.disk" 4G >/dev/null || no_setup "no disk"
  ip link show "$1" >/dev/null 2>&1 || { ip tuntap add "$1" mode tap && ip link set "$1" up master switch; } || no_setup "no cable"
  for share in usr:/usr script:"$T" prefix:"$P"; do shares+=(-virtfs "local,path=${share#*:},mount_tag=${share%%:*},security_model=none,readonly=on,multidevs=remap"); done
  qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 2G -nodefaults -display none -no-reboot -serial "file:$T/$1.console" "${shares[@]}" \
    -kernel "$T/extra/boot/vmlinuz-$kernel" -initrd "$T/initrd.cpio" -append "console=ttyS0 quiet panic=-1 mitigations=off name=$1 number=$number" \
    -drive "file=$T/$1.disk,format=raw,if=virtio" -netdev "tap,id=cable,ifname=$1,script=no,downscript=no" \
    -device "virtio-net-pci,netdev=cable,romfile=,mac=52:54:00:00:00:0$number" &
  machine_pid[$1]=$!
}
is_up() {
  within 180 answers_or_is_off "$1" 2>/dev/null && [ -e "/proc/${machine_pid[$1]}" ] || no_setup "$1 does not boot: $(head -n 20 "$T/$1.console")"
}
answers_or_is_off() { [ ! -e "/proc/${machine_pid[$1]}" ] || at "$1" true; }
# power_off NAME: what its kernel has not written to its disk is lost.
power_off() { kill -9 "${machine_pid[$1]}"; await test ! -e "/proc/${machine_pid[$1]}"; }
# at NAME COMMAND...: runs it there. No word is split again.
at() {
  local keys=$T/initrd/root/.ssh words=("${@:2}")
  ssh -n -F "$keys/config" -i "$keys/id_ed25519" -o "UserKnownHostsFile $keys/known_hosts" -o "ConnectTimeout 60" "$1" "${words[*]@Q}"
}
