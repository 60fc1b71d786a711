# A new store in the script's MinIO, behind ruled-gateway.py. Its rules are in $T/g.rules, and its log is $T/g.log.
need minio
start_minio
python3 -S "$PROGRAMS/ruled-gateway.py" "$minio_address" "$T/g" 2>>"$T/g.err" &
await test -s "$T/g.url"
AWS_ENDPOINT_URL=$(cat "$T/g.url")
new_store; store_made=1
# rules LINE...: replaces the gateway's rules.
rules() { { (($# == 0)) || printf '%s\n' "$@"; } >"$T/g.new"; mv "$T/g.new" "$T/g.rules"; }
