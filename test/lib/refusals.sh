# refused ADVICE FLAG...: `kedge run` must refuse these flags at its command line, with a message that matches ADVICE.
refused() {
  local said
  said=$(timeout 60 "$K" run --store "$S" "${@:2}" -- true 2>&1 </dev/null)
  [ $? = 2 ] && grep -q -- "$1" <<<"$said" || wrong "${*:2} was not refused with the form to use: $said"
}
