#!/bin/bash
# A diskless member of an ensemble has three nodes in two racks. It has saved step 3 and pinned step 2, which its slow store lacks.
# The rack with two of its nodes dies. The third node lives, and has a copy of everything.
# Wrong: `kedge run` itself ends that node's agent to start a new one, which destroys the last copies. The job resumes from step 1.
# Right (promise 1): it resumes from step 3, or --diskless is refused at the start.
# CONTROL=1 gives the nodes disks.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank
mkdir one; touch one/log; S=$T/one/checkpoints; new_store
diskless=--diskless
control && diskless=
cat >one/job <<'J'
#!/bin/sh
[ "$KEDGE_LAUNCH" = 1 ] || exec ../rank touchresumed awaitnever
exec ../rank 1 durable p2 3 touchsaved awaitnever
J
chmod +x one/job
KB=2048 env -C one kedge run --ensemble "$T/place" --hosts 'a[1-4],b[1-4]' --shell ssh --spares 5 --member-nodes 3 --ensemble-rate 600KB/s \
  --store checkpoints --agent "--topology $T/racks.txt $diskless" -- ./job >one/log 2>&1 & one=$!
ended() { ! kill -0 $one 2>/dev/null; }
within 120 eval '[ -e one/saved ] || ended'
[ -e one/saved ] || { ! said one 'launch 1' && said one diskless && right "refused: $(tail -n 1 one/log)"; no_setup "$(cat one/log)"; }
rack=$(nodes_of one | tr ' ' '\n' | cut -c1 | sort | uniq -d)
[[ $(steps saved) == *3 ]] || no_setup "step 3 is not waiting for the store: $(op list)"
touch "$rack"{1,2,3,4}.off
within 110 eval '[ -e one/resumed ] || ended' || fails "the member did not resume"
cat one/log; op list
restored=$(ask status "[c['step'] for c in j['checkpoints'] if c['id'] == j['run']['restored_id']][0]")
[ "$restored" = 3 ] || wrong "one rack died, and the member went back from step 3 to step ${restored:-none}"
right "it resumed from step 3"
