# mixed OURS THEIRS [no-program]: a cluster of one install has a checkpoint. An agent, commands and a static program of the other must
# each fail and say why. The cluster must then be as it was, and go on.
mixed() {
  local ours=$1 theirs=$2 before verb why='another release'
  # An earlier release gets no further than today's store log. Its agent then waits for a store that it can read.
  [ "$theirs" = "$P" ] || why='use the release of Kedge that wrote it'
  build_static "$ours" rank
  build_static "$theirs" their-rank
  K=$ours/bin/kedge
  agent n0 a one --nodes 2
  agent n1 b one --nodes 2
  up 2
  play first "n0 n1" 1 durable 2 durable || no_setup "$(cat first)"
  before=$(cluster) || no_setup "no status"

  if ! control; then
    K=$theirs/bin/kedge agent n2 c one --nodes 2
    for verb in status list drain "pin $(saved_id first 2)" "rollback $(saved_id first 1)" "reset --yes"; do
      K=$theirs/bin/kedge op_limit=60 op $verb >said 2>&1 && wrong "the other release's $verb worked"
      grep "$why" said || wrong "$verb does not say why it failed: $(cat said)"
    done
    if [ -z "$3" ]; then
      as_rank 0 1 theirs ./their-rank 3 >said 2>&1 && wrong "the other release's library worked"
      grep 'libkedge and the agent speak different protocols' said || wrong "the program does not say why it failed: $(cat said)"
    fi
    if [ "$theirs" = "$P" ]; then
      within 120 has_ended "${pid[n2]}" || wrong "the other release's agent runs on: $(cat n2.log)"
      wait "${pid[n2]}" && wrong "the other release's agent exited with 0"
      grep "^kedge.*$why" n2.log || wrong "the agent does not say why it failed: $(cat n2.log)"
    else
      within 120 grep "$why" n2.log || wrong "the agent does not say why it waits: $(cat n2.log)"
      ! grep 'joining epoch' n2.log || wrong "the other release's agent has joined"
    fi
  fi

  [ "$(cluster)" = "$before" ] || wrong "the cluster was $before, and is $(cluster)"
  play second "n0 n1" 3 durable && [ "$(restored second)" = 2 ] || wrong "the job does not go on: $(cat second)"
  right "the other release was refused, and the job went on"
}

build_static() { cc -O2 -o "$2" "$PROGRAMS/rank.c" -I"$1/include" "$1/lib/libkedge.a" -lm -pthread || no_setup "cannot link with $1"; }
cluster() { ask status "sorted(n['hello']['name'] for n in j['nodes']), [(c['id'], c.get('pinned')) for c in j['checkpoints']]"; }
has_ended() { ! jobs -rp | grep -qx "$1"; }
