#!/bin/bash
# The user sends SIGUSR1 to the model's own step while the model still reads its input, before it has opened Kedge.
# The model notes the signal, and leaves for it after its first step: it saves, closes Kedge and exits with 0, at step 1 of 9.
# Wrong: `kedge run` says "the job finished" and exits with 0.
# Right (slurm.md): "A job that exits with 0 after a signal to its step counts as stopped". With CONTROL=1 the signal comes after kedge_open.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
cat >model.c <<'END'
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t warned;
static void note(int number) { warned = number; }
static void set_up(void) { for (fclose(fopen("busy", "w")); !warned;) usleep(10000); }
int main(int argc, char **argv) {
    kedge_t *k;
    long step = 0;
    signal(SIGUSR1, note);
    if (argc == 1) set_up();
    if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return 1;
    if (argc > 1) set_up();
    do if (kedge_checkpoint(k, ++step, KEDGE_REQUIRED)) return 1; while (step < 9 && !warned);
    return kedge_close(k) < 0;
}
END
build ./model.c
J=$(sbatch --parsable -o out --wrap "$run -- srun ./model $(control && echo late); echo status \$?") || no_setup "sbatch"
await test -e busy
scancel --signal=USR1 "$(squeue -h --steps -j "$J" -o '%i %j' | awk '$2 !~ /^(kedge-|batch|extern)/ { print $1 }')" || no_setup "scancel"
await grep ^status out; cat out
! grep -q '^status 0' out || wrong "status 0 at step $(steps durable) of 9"
right "$(grep ^status out)"
