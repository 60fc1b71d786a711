# The script's namespaces and directory, and the clearing up. Always loaded.
if [ -z "${INSIDE:-}" ]; then
  namespaces=()
  [[ $wanted != *" own-mounts "* ]] || namespaces+=(--mount)
  [[ $wanted != *" own-network "* ]] || namespaces+=(--net)
  # No port of a private Slurm or file server is seen from outside, and no daemon outlives the script.
  [[ $wanted != *slurm* && $wanted != *" netfs "* && $wanted != *" pbs "* ]] || namespaces=(--net --uts --mount --pid --fork --kill-child --mount-proc)
  T=$(mktemp -d "${SCRATCH:-/var/tmp}/case.XXXXXX") && chmod 755 "$T" || no_setup "no directory"
  if ((${#namespaces[@]})); then
    trap 'rm -rf --one-file-system "$T"' EXIT
    unshare "${namespaces[@]}" true || no_setup "no namespaces"
    INSIDE=$T unshare "${namespaces[@]}" bash "$0"
    exit
  fi
else
  T=$INSIDE; unset INSIDE
  [[ $wanted != *" own-network "* ]] || ip link set lo up || no_setup "no loopback"
fi
cd "$T" || no_setup "no directory"
sandbox=$T first_steps=() last_steps=()

# first_at_exit COMMAND: runs when the script ends, before its processes are killed. It thaws what they may hang on.
first_at_exit() { first_steps=("$1" "${first_steps[@]}"); }
# at_exit COMMAND: runs after they have ended. It undoes mounts and the like.
at_exit() { last_steps+=("$1"); }

# Without root, scripts share their process IDs, and that of a process which has ended is soon another script's. So `kill` leaves out what this one has not started.
if [ -n "${TEST_CASE:-}" ] && [ -z "${SCRATCH:-}" ]; then
  kill() {
    local word words=() variables
    for word; do
      variables=()
      [[ ! $word =~ ^[0-9]+$ || $1 = -l ]] || mapfile -d '' variables <"/proc/$word/environ"
      [[ ${#variables[@]} != 0 && " ${variables[*]} " != *" TEST_CASE=$TEST_CASE "* ]] || words+=("$word")
    done 2>/dev/null
    builtin kill "${words[@]}"
  }
fi
# kill_tree PID: a stopped parent reaps no child, so no ID is used again meanwhile.
kill_tree() {
  local child
  kill -STOP "$1" || return
  for child in $(pgrep -P "$1"); do kill_tree "$child"; done
  kill -KILL "$1"
}
# end_all: kills the script's background jobs, with their children.
# It does not use `wait`, which now and then hangs in a script that is process 1 and has adopted a daemon.
end_all() {
  local each all=($(jobs -rp) $(jobs -sp))
  for each in "${all[@]}"; do kill_tree "$each"; done
  for each in "${all[@]}"; do within 120 test ! -e "/proc/$each"; done
} 2>/dev/null

clear_up() {
  local each
  for each in "${first_steps[@]}"; do eval "$each"; done
  cd /
  for each in "$sandbox"/{.,*,*/*}/run/pids; do [ ! -d "$each" ] || "$K" local down --dir "${each%/run/pids}"; done
  end_all
  for each in "${last_steps[@]}"; do eval "$each"; done
  rm -rf --one-file-system "$sandbox" || { find "$sandbox" -xdev -type d -exec chmod u+rwx {} \; ; rm -rf --one-file-system "$sandbox"; }
} >/dev/null 2>&1
trap clear_up EXIT
