# The store $S, and the operator's commands. Always loaded.
S=$T/store
# as is put before each kedge command and rank, to run it as another user or in another namespace. op_limit is in seconds, and 0 is none.
as=() op_limit=0

# new_store [DIR]: the one place where a script's store is made. Releases up to 0.4 lack `kedge init`, and make a store at its first use.
new_store() {
  "$K" init --help >/dev/null 2>&1 || return 0
  "${as[@]}" "$K" init "${1:-$S}" >/dev/null || no_setup "no store"
}
# op VERB [ARGUMENT...]: a kedge command on the store.
op() { timeout --foreground "$op_limit" "${as[@]}" "$K" "$1" --store "$S" "${@:2}"; }
# ask VERB EXPRESSION: prints a Python expression of j, which is the command's JSON. A status that no leader gave prints nothing.
ask() { op "$1" --json --timeout 60s 2>/dev/null | python3 -S -c "import json,sys; j=json.load(sys.stdin); assert 'error' not in j; print($2)" 2>/dev/null; }
# holds VERB EXPRESSION: whether it is true.
holds() { [ "$(ask "$1" "bool($2)")" = True ]; }
# steps STATE [FLAG...]: prints the steps of the checkpoints that are listed in that state.
steps() { op list --json "${@:2}" 2>/dev/null | python3 -S -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin) if c['state']=='$1'])"; }
# id_of STEP: prints the ID of the oldest checkpoint of that step.
id_of() { op list --json 2>/dev/null | python3 -S -c "import json,sys; print([c['id'] for c in json.load(sys.stdin) if c['step']==$1][0])"; }
# first_id_in EPOCH: prints the first ID that an epoch gives.
first_id_in() { echo $(($1 * 1000000 + 1)); }
# clock_was_fast: leaves the trace of an epoch from 2039, numbered $fast_epoch. The store's later epochs then count on from that, one by one,
# so a script can know their IDs beforehand, and they come again after a backup is put back.
fast_epoch=7000000000
clock_was_fast() { mkdir -p "$S/lease" && touch "$S/lease/$fast_epoch" || no_setup "no lease"; }
# choose STEP: waits until the status asks which side of a fork the job goes on from, and rolls back to the one of that step.
choose() {
  local id
  within 120 holds status "j.get('fork')" || wrong "the status does not ask the operator to choose: $(op list)"
  within 120 ask status "[c['id'] for c in j['checkpoints'] if c['step'] == $1 and str(c['id']) in j['fork']][0]" >"$T/offered" ||
    wrong "step $1 is not offered: $(ask status "j['fork']")"
  id=$(cat "$T/offered")
  op rollback "$id" || wrong "the rollback to step $1 fails"
}
# flip FILE OFFSET: inverts one byte. A negative offset counts from the end.
flip() { python3 -S -c "import sys; f=open(sys.argv[1],'r+b'); n=int(sys.argv[2]); f.seek(n, 2*(n<0)); b=f.read(1); f.seek(-1,1); f.write(bytes([b[0]^255])); f.close()" "$@"; }
# logged_as_lost: prints the steps that the store log calls lost, and not only the listing's own look at the files.
logged_as_lost() {
  op list --json --store-only 2>/dev/null |
    python3 -S -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin) if c['state']=='lost' and not c.get('bundles_unreachable')])"
}
