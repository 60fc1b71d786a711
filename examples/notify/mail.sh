#!/bin/sh
# Sends each event of a job by mail:
#
#   kedge run --notify '/path/to/mail.sh me@example.org' -- srun ./model
#
# It needs a sendmail that works on the job's first node. The event's text may quote the model's output, so it goes only in the body.
set -eu
to=${1:?give the address to send to}
PATH=$PATH:/usr/sbin

{
  printf 'To: %s\nSubject: kedge: %s%s\n' "$to" "$KEDGE_EVENT" "${SLURM_JOB_ID:+, job $SLURM_JOB_ID}"
  printf 'Content-Type: text/plain; charset=UTF-8\n\n'
  printf '%s\n\nStore: %s\n\n' "$KEDGE_EVENT_TEXT" "$KEDGE_STORE"
  cat # the same event, as JSON
} | sendmail -i -t
