# What weights.c does at its HOLD, for a rank that is this shell's parent.
touch "held-$KEDGE_LAUNCH-$KEDGE_RANK"
while [ -e hold ]; do
  [ "$KEDGE_RANK" = 0 ] && rm crash 2>/dev/null && kill -9 $PPID && exit
  sleep 0.05
done
