# `kedge run` with an agent of its own, and a new store. The script is in the job's directory, $T/job.
export K T KEDGE_SOCKET=$T/own.sock
run_limit=110 run_flags=(--store "$S" --agent "--dir $T/disk")
new_store
# A model may call `sh ../await STEP`, which waits until that step is saved, or $T/log says that it is not.
cp "$PROGRAMS/await-set" await
mkdir job; cd job

# run ARGUMENT...: `kedge run`, which is ended with status 124 after run_limit seconds.
run() { timeout -k 10 "$run_limit" "$K" run "${run_flags[@]}" "$@"; }
# settings_in_environment: lets every kedge command find the store and the disk with no flags. The job's directory is then $T itself.
settings_in_environment() {
  export KEDGE_STORE=$S KEDGE_AGENT_DIR=$T/disk
  run_limit=200 run_flags=()
  cd "$T"; rmdir job
}
