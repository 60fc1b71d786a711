#!/bin/bash
# Takes about 30 s.
# Diskless nodes have 2.65 times the largest state free, the state packs to half, and a drain lasts 6.7 intervals. The drain's progress paces the calls.
# Right: none of 30 calls is skipped, drains end, and no agent exceeds its share.
# With NOISE=1 the state does not compress, and the nodes have 5.25 states free.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265 ratio=2 calls=${CALLS:-30} overtaken=0
[ -z "$NOISE" ] || FREE=525 ratio=1
rate=$((MIB * 2 / ratio / (4 + MIB / 100)))MiB/s
nodes "a0 b0" --drain-rate $rate
start 0 a0:100 b0:97
must bits $((64 / ratio))
# has_drained TENTHS: whether drains have gone on for so many tenths of an interval in all, or have nothing left to do.
has_drained() {
  holds status "(d := j['drain']) and (not int(d.get('id', 0)) or 67 * (int(j['totals'].get('durable', 0)) + int(d.get('bytes_done', 0)) / int(d['bytes'])) >= $1)"
}
for step in $(seq "$calls"); do
  must call "$step"
  ! unlisted_drain || overtaken=$((overtaken + 1))
  two_copies || wrong "a listed checkpoint lacks a copy: $(op list)"
  within 200 has_drained $((10 * step)) || wrong "the drain stands still"
done
must durable "$calls"
echo "$overtaken of $calls saves came during an older checkpoint's drain; $(ask status "j['totals']['durable']") became durable"
ask list "'the state packs %.2f times' % (int(j[-1]['bytes']) / int(j[-1]['stored_bytes']))"
stayed_within
right "no call was skipped"
