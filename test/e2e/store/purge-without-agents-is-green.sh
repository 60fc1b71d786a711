#!/bin/bash
# A page is open while a job finishes and its agents end. A purge then takes a file of one checkpoint, and the whole directory of another.
# Wrong: the page and the status say only that the job has finished, and list no checkpoint.
# Right: they show what `kedge list` shows, with the pin and the losses. CONTROL=1 leaves out the purge.
. "$(dirname "$0")/../../lib/lib.sh" agents dashboard
export KEDGE_AGENT_DIR=$T/disk KEDGE_AGENT_SOCKET=$T/agent.sock KEDGE_AGENT_LISTEN=127.0.0.1:0
new_store
"$K" run --store "$S" --agent '--keep-durable 3' -- "$T/rank" +1 durable +2 durable +3 durable >log 2>&1 || no_setup "$(cat log)"
first=$(id_of 1) second=$(id_of 2)
op pin "$first" --note '<b>spin-up</b>' || no_setup "no pin"
dashboard
rows() { python3 -S -c "
import re; table = re.search(r'<table id=\"kept\">(.*?)</table>', open('page').read(), re.S)
print(*sorted(f'{i}:{s}' for i, s in re.findall(r'<tr data-key=\"(\d+)\".*?class=\"kind \w+\">(\w+)', table[1] if table else '')))"; }
agrees() { load; [ "$(rows)" = "$(ask list "*sorted(f\"{c['id']}:{c['state']}\" for c in j)")" ]; }
agrees && [[ $(verdict) == finished* ]] || wrong "the page says $(verdict), and lists: $(rows)"
grep -qF 'pinned (&lt;b&gt;spin-up&lt;/b&gt;)' page || wrong "the page does not show the pin"
control && right "the page lists $(rows)"
rm "$S/checkpoints/$first"-*/00/*.bundle; rm -r "$S/checkpoints/$second"-*; lost=2
for when in "before" "after"; do
  within 60 agrees && [[ $(verdict) == warning*"$lost kept checkpoints lost"* ]] || wrong "$when verify, the page says $(verdict), and lists: $(rows)"
  measures "kedge_lost_checkpoints $lost" || wrong "$when verify, the metrics show no loss"
  op status 2>&1 | grep -q "$lost kept checkpoints lost" || wrong "$when verify, the status says: $(op status 2>&1)"
  op verify && no_setup "verify finds nothing"
done
right "the page lists $(rows)"
