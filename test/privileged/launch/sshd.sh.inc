# `run` on hosts h1 to h4, each with a real sshd of its own, with default limits, on a loopback address. Needs Debian's openssh-server.
# The script must have own-mounts and own-network.
need run
unset KEDGE_SOCKET
[ -x /usr/sbin/sshd ] || no_setup "no openssh-server"
declare -gA host_pid
mkdir "$T/home"
ssh-keygen -q -t ed25519 -N '' -f "$T/ssh-key" || no_setup "no key"
printf '%s\n' "root:x:0:0::$T/home:/bin/sh" "sshd:*:105:65534::/run/sshd:/bin/false" >"$T/passwd"
echo "root:NP:1::::::" >"$T/shadow"
printf '%s\n' "127.0.0.1 localhost $(hostname)" 127.0.1.{1\ h1,2\ h2,3\ h3,4\ h4} >"$T/hosts"
{ mount --bind "$T/passwd" /etc/passwd && mount --bind "$T/shadow" /etc/shadow && mount --bind "$T/hosts" /etc/hosts &&
  mount -t tmpfs run /run && mkdir -m 755 /run/sshd; } || no_setup "no mounts"
echo "* $(cat "$T/ssh-key.pub")" >"$T/known-hosts"
printf '%s\n' "IdentityFile $T/ssh-key" "IdentitiesOnly yes" "UserKnownHostsFile $T/known-hosts" "BatchMode yes" >"$T/ssh-config"
run_flags=(--store "$S" --shell "ssh -F $T/ssh-config" --agent "--listen 127.0.0.1:0")

on_host() { ssh -n -F "$T/ssh-config" "$@"; }
# boot HOST [SSHD FLAG...]: it has its own name, process IDs and /dev/shm. Its disk is $T/HOST, and it is a rack of its own.
boot() {
  # shellcheck disable=SC2016
  unshare --pid --uts --mount --fork --kill-child --mount-proc bash -c 'hostname "$0"; mount -t tmpfs shm /dev/shm; "$@"; exit' "$1" \
    /usr/sbin/sshd -D -e -f /dev/null -h "$T/ssh-key" -o "ListenAddress $1" -o "AuthorizedKeysFile $T/ssh-key.pub" -o "StrictModes no" -o "PidFile none" \
    -o "SetEnv KEDGE_AGENT_DIR=$T/$1 KEDGE_SOCKET=$T/$1.sock KEDGE_AGENT_DOMAIN=rack-$1" "${@:2}" >>"$T/$1.sshd" 2>&1 &
  host_pid[$1]=$!
  await on_host "$1" true
}
