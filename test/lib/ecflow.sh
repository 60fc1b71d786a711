# A private ecFlow server with the suite of examples/workflow, for three months of programs/monthly.c. Needs a network of its own.
packages ecflow-server ecflow-client
build monthly.c
export ECF_HOME=$T/ecf ECF_PORT=3141 ECF_HOST=${ECF_HOST:-localhost}

# begin_suite NAME=VALUE...: with those variables changed.
begin_suite() {
  local each
  mkdir "$ECF_HOME"
  (cd "$ECF_HOME" && exec ecflow_server --ecfinterval=1) >ecflow.log 2>&1 &
  await ecflow_client --ping
  sed 's/MONTH 1 120/MONTH 1 3/' "$ROOT/examples/workflow/suite.def" >suite.def
  ecflow_client --restart && ecflow_client --load suite.def || no_setup "ecFlow: $(cat ecflow.log)"
  for each in "ECF_FILES=$ROOT/examples/workflow" "MODEL_DIR=$T" "STORE=$S" 'ECF_JOBOUT='"$T"'/try.%MONTH%.%ECF_TRYNO%' "$@"; do
    ecflow_client --alter add variable "${each%%=*}" "${each#*=}" /ocean/months/model || no_setup "no variable $each"
  done
  ecflow_client --begin ocean || no_setup "the suite does not begin"
}
said() { grep -qs "$2" "try.$1"; }
fails() { tail -n 30 "$ECF_HOME"/*.log try.* | cut -c1-250; wrong "$@"; }
# expect MONTH.TRY PATTERN
expect() { within 110 said "$@" || fails "try $1 did not say '$2'"; }
is_complete() { [ "$(ecflow_client --query state /ocean)" = complete ]; }
# ends_with MONTH.TRY...: the suite has needed just those tries, and its result is right.
ends_with() {
  within 110 is_complete || fails "the suite did not complete"
  [ "$(echo try.*)" = "$(printf 'try.%s\n' "$@" | xargs)" ] || fails "there were other tries"
  said 3.1 'finished leg 3\..*(step 90) is durable' || fails "the last month is not durable"
  seq 90 | cmp - days.txt || fails "the output is wrong"
}
