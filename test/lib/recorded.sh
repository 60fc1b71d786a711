# Jobs under `kedge run` whose histories `kedge chaos check` judges. Each has a directory, with its store, checkpoints, and its *.jsonl files.
cat >"$T/recording-rank" <<'END'
#!/bin/sh
# Each step is saved before the next, so that a history has the same density on any machine.
rank=${KEDGE_RANK:-$SLURM_PROCID}
exec kedge chaos rank --history "$1/$KEDGE_RUN.$rank.jsonl" --run "$KEDGE_RUN" --rank "$rank" --size "${KEDGE_SIZE:-$SLURM_NTASKS}" \
  --node "${SLURMD_NODENAME:-$(basename "$KEDGE_SOCKET" .sock)}" --mode copy --bytes 64KiB --pace 300ms --lockstep >>"$1/said"
END
chmod +x "$T/recording-rank"

now() { echo "${EPOCHREALTIME/./}"; }
# note JOB OP CALL FIELDS: adds an event that began at CALL, and ends now.
note() { echo "{\"op\":\"$2\",\"call\":$3,\"return\":$(now),$4}" >>"$1/outside.jsonl"; }
note_node() { note "$1" node "$(now)" "\"node\":\"$2\",\"domain\":\"$3\""; }
# wipe JOB NODE COMMAND...: runs what kills the node for good.
wipe() { local call; call=$(now); "${@:3}"; note "$1" fault "$call" "\"node\":\"$2\",\"harm\":\"wipe\""; }
# note_list JOB: records the checkpoints, if a leader knows of them all.
note_list() {
  local call entries; call=$(now)
  entries=$(S=$1/checkpoints ask status "'' if j.get('waiting') or j.get('gathering') else json.dumps([{k: c[k] for k in ('id', 'step', 'state')} for c in j['checkpoints']])")
  [ -z "$entries" ] || note "$1" list "$call" "\"entries\":$entries"
}
# has_gone_on JOB PROBES: whether its ranks have looked for a checkpoint more often than that, and have saved three times since.
has_gone_on() { awk -v before="$2" '$1 == "probe" { n++; delete ids; k = 0; from = $2 } $1 == "saved" && $2 > from && !ids[$2]++ { k++ } END { exit !(n > before && k >= 3) }' "$1/said" 2>/dev/null; }
probes() { grep -c '^probe' "$1/said"; }
# is_sound JOB: judges all but the pauses and the pace, which are the machine's.
is_sound() { "$K" chaos check --skew 10ms --max-pause 1h --progress 1h "$1"/*.jsonl; }
