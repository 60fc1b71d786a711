#!/bin/sh -e
# A model that writes its own restart files. With FLAW=counter, they lack a counter.
step=$KEDGE_RESTORED_STEP state=1 counter=0
[ "$step" = 0 ] || read -r state counter <"restart.$step"
[ "$FLAW" != counter ] || counter=0
while [ "$step" -lt 6 ]; do
  step=$((step + 1)) counter=$((counter + 1)) state=$(((state * 31 + counter) % 1000003))
  echo "$state $counter" >"restart.$step"
  # Two later sets prove one finished. The model stays only so far ahead of Kedge, however slow the machine.
  while [ "$step" -gt 2 ] && ! kedge list --json | grep -q "\"step\": *$((step - 2))\b"; do sleep 0.05; done
done
