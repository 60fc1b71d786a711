#!/bin/bash
# The store is slow, and a job's second row runs out of disk while its first has plenty. In one case that row has only two spares, with
# small disks. In the other it has two of eight equal nodes, and four pins wait for the store.
# Wrong: every later call is skipped, though the same racks with no rows save them all.
# Right (docs/reference/rows.md): the large row gives way to its racks, and the job goes on saving. With CONTROL=1 the racks have no rows.
# Takes about 180 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4000 TRY=60

# job NAME RANKS "DOMAIN:DISK..." WORD...
job() {
  local nodes=($3) names=() domain i
  S=$T/$1.store store_made=
  for i in "${!nodes[@]}"; do
    domain=${nodes[$i]%:*}; ! control || domain=${domain/\//-}
    agent "$1$i" "$domain" first --nodes ${#nodes[@]} --drain-rate 20kB/s --disk "${nodes[$i]#*:}MiB"; names+=("$1$i")
  done
  up ${#nodes[@]}
  play "$1.out" "${names[*]:0:$2}" "${@:4}"
  grep '^rank 0' "$1.out"
  # A call or two may be skipped before the leader knows.
  said "$1.out" "saved step 9" || failed+=" $1"
  stop "${names[@]}"
}
failed=
job spares 3 "a/1:200 a/2:200 a/3:200 b/1:10 b/2:10" t1 t2 t3 t4 t5 t6 sleep1 t7 sleep1 t8 sleep1 t9
job pins 8 "a/1:84 a/1:84 a/2:84 a/2:84 a/3:84 a/3:84 b/1:84 b/2:84" w1 w2 w3 w4 t5 t6 sleep1 t7 sleep1 t8 sleep1 t9
[ -z "$failed" ] || wrong "saving has stopped, with:$failed"
right "both jobs went on saving"
