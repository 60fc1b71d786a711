# refused ADVICE FLAG...: `kedge run` must refuse these flags at its command line, with a message that matches ADVICE.
refused() {
  local said
  said=$(timeout 110 "$K" run --store "$S" "${@:2}" -- true 2>&1 </dev/null)
  [ $? = 2 ] && grep -q -- "$1" <<<"$said" || wrong "${*:2} was not refused with the form to use: $said"
}

# ended_for_sizes ARGUMENT...: a job whose sets vary, and whose --check is only a size, must end with 70 before any relaunch, and name that flag.
# It runs on a copy of the script's files.
ended_for_sizes() (
  mkdir -p "$T/unchecked/job"; cp "$T"/{await,model.sh} "$T/unchecked"
  T=$T/unchecked; new_store "$T/store"; cd "$T/job"
  timeout -k 10 240 "$K" run --store "$T/store" --agent "--dir $T/disk" "$@" >../log 2>&1 </dev/null
  [ $? = 70 ] && grep -q 'give --check' ../log && ! grep -q 'launch 2' ../log || { cat ../log; false; }
)
