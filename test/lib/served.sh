# The throttled S3 store of `kedge store serve`.

# serve_store [FLAG...]: serves $T/store. Its URL is then $served, and its process $server.
serve_store() {
  "$K" store serve --dir "$T/store" --credentials-file "$T/store-keys" "$@" >"$T/served" 2>"$T/server.log" &
  server=$!
  within 120 test -s "$T/served" || no_setup "no server: $(cat "$T/server.log")"
  served=$(<"$T/served")
}

# serve_for_cluster [FLAG...]: takes the place of the killed server of the local cluster in $T/k.
serve_for_cluster() {
  "$K" store serve --dir "$T/k/store" --credentials-file "$T/k/run/store-keys" --listen "$(tail -n 1 "$T/k/run/store-addresses")" "$@" >>"$T/store.log" 2>&1 &
  server=$!
}
