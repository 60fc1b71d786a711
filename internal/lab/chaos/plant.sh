#!/bin/bash
# Shows that the checker can fail. Each bug is planted in a scratch copy of the
# committed tree, and a scenario must then end in the violation that its line names. Needs root.
#
#   internal/lab/chaos/plant.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d "${SCRATCH:-/var/tmp}/kedge-planted-XXXXXX")
trap 'rm -rf "$scratch"' EXIT
wanted=" $* " missed=0

# plant BUG SCENARIO SIGN FILES SED-SCRIPT. SIGN is the number of the promise that must break, or the first words of the
# scenario's expectation that must fail. Any other failure may have another cause. A bug is in several files if a second guard would hide it.
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  rm -rf "$scratch/tree" && mkdir "$scratch/tree"
  git archive HEAD | tar -xC "$scratch/tree"
  for file in $4; do
    sed -i "$5" "$scratch/tree/$file"
    if git show "HEAD:$file" | cmp -s - "$scratch/tree/$file"; then
      echo "$1 no longer applies to $file; update its line in $0" >&2
      exit 2
    fi
  done
  go -C "$scratch/tree" build -trimpath -o ../kedge ./cmd/kedge
  "$scratch/kedge" chaos run --dir "$scratch/runs" --checkpoints 2000 "$2" >"$scratch/out" 2>&1 || true
  if found=$(grep -m1 -oE "(promise $3: |progress: $3 |progress: await $3[^:]*: got ).{,150}" "$scratch/out"); then
    echo "caught $1 in $2: $found"
  else
    echo "MISSED $1 in $2:" && cat "$scratch/out"
    missed=1
  fi
}

plant early-commit unsent 1 internal/control/coordinator/copies/copies.go 's/cover.Suffices()/cover.Lacks() < c.fleet.CopiesWanted()/'
plant same-rack-partner unsent-racks 1 internal/control/coordinator/fleet/node.go 's/return n.hello.Domain/return n.hello.Name/'
plant row-left-unrepaired row-stays-down 1 internal/control/coordinator/copies/copies.go 's/cover.Add(h.Node.Place())/at := h.Node.Place(); if owner == nil { at.Zone = "" }; cover.Add(at)/'
plant repair-stops-at-two loss-in-repair "the checkpoint to outlast" internal/control/coordinator/copies/health.go 's/c.redundant(b)$/& || len(c.Holders(b)) == 2/'
plant unsynced-bundle unsynced 1 internal/node/tier/file.go 's/file.Sync(), //; s/return size, vfs.Sync(f.disk.dir)/return size, nil/'
plant unsynced-record unsynced 1 "internal/store/directory_write.go internal/base/vfs/sync.go" 's/err := file.Sync();/err := error(nil);/; s/^\treturn f.Sync()/\treturn nil/'
plant unsynced-store one-rack-plain-store "a checkpoint in the store" "internal/store/directory_write.go internal/base/vfs/sync.go" 's/err := file.Sync();/err := error(nil);/; s/^\treturn f.Sync()/\treturn nil/'
plant collected-pin operator 2 internal/control/catalog/retain.go 's/pinned: *c.cat().Pinned(id)/pinned: false/'
plant reused-id damage-all 5 "internal/control/catalog/catalog.go internal/control/coordinator/fleet/recall.go" 's/newest == f.cat.LastId/newest >= f.cat.LastId/; s/c.LastId++ .. so that every reset.*/c.LastId = ledger.BaseID(c.Stored.Epoch)/'
plant unguarded-chunk rival-runs 3 client/c/snapshot/guard.c 's/{span.address, span.address + span.bytes}, true/{span.address, span.address + span.bytes \/ 8192 * 4096}, true/; s/!is_still_protected(copied)/(false \&\& &)/'
plant unverified-read damage 3 "internal/format/bundle/sealed.go internal/format/bundle/pack.go" 's/if p.sealedAs(chunk) || /if true || /; s/if sum.Sum128().Bytes() != chunk.hash/if false/'
plant no-floor damage-all 4 internal/control/catalog/policy.go 's/ && k.Record.Id >= floor//'
plant unbounded-stall freeze-agent 6 client/c/calls/checkpoint.c 's/required ? k->required_timeout : k->max_stall/k->required_timeout/'
plant pull-from-the-start lent-cores 3 internal/node/snapshot/pull.go 's/uintptr(s.Address)+uintptr(from-int64(s.Offset))/uintptr(s.Address)/'
plant core-kept lent-cores 6 "internal/node/save/loans.go client/c/snapshot/lend.c" 's/^\t\t\tgiveBack()/\t\t\t_ = giveBack/; s/loan_left = patience - patience . 10/loan_left = 3 * patience/'
plant foreign-file-swept tour 8 internal/format/ledger/checkpoints.go 's/\^\[0-9a-f\]{16}(-\\d+)?\\.bundle/\\.bundle/'
# The same refusal breaks promise 2 if the drain happened to end before the rack died.
plant hasty-refusal kill-rack "[12]" internal/control/coordinator/restores/restores.go 's/chosen, passed := rs.cat.Choose(whole)/&; if rs.fleet.AnyAbsent() \&\& len(rs.rounds) > 0 { rs.fail(choice, rs.NothingToRestore(passed)); return }/'
plant nodes-vouch-for-fall-back passed-over "no save while the store" internal/control/coordinator/confirm/notices.go 's/w.nodesKnow && !w.gapsWait {/w.nodesKnow {/'
plant no-client-check strangers 10 internal/base/mtls/mtls.go 's/ || !public.Equal(\(.*\)) {/ || !public.Equal(public) {/'
plant saved-before-durable one-rack 1 internal/control/catalog/viastore.go 's/return k.ViaStore() && /return false \&\& /'
plant unrestored-run-saves unrestored 12 internal/control/coordinator/attempts/continues.go 's/case run.Continues || /case true || /'
plant rewound-run-saves unrestored 12 internal/control/coordinator/attempts/continues.go 's/a.step < run.Verdict.Step/false/'
plant good-run-refused kill-rank 12 internal/control/coordinator/attempts/continues.go 's/ || run.Verdict != nil//; s/ || branches:/ || branches \&\& run.Verdict == nil:/'
plant log-trusted old-data "agents to refuse the store" "internal/format/ledger/match.go internal/format/ledger/sweep.go" 's/len(unlisted) == 0/len(unlisted) >= 0/; s/case !slices.Contains(stored.Tombstones, d.Dir):/case false:/'
plant recovered-unpinned old-log 11 "internal/control/epoch/salvage.go internal/control/epoch/doubt.go" 's/pin([a-z]*, d.Id, catalog.FoundNote)/_ = catalog.FoundNote/; s/claim.Recovered = /_ = /'
plant fork-guessed fork 4 internal/control/catalog/fork.go 's/if theirs == nil {/if true {/'
plant members-unheard-of added-nodes 4 internal/control/coordinator/fleet/roster.go 's/if !witness.joining {/if true {/; s/m.DiskStay == 0 ||/true ||/'
plant empty-disks-vouch added-nodes 4 internal/control/coordinator/fleet/roster.go 's/m.Disk == 0 ||/true ||/; s/m.DiskStay == 0 ||/true ||/'
plant lost-for-good late-file 2 "internal/control/coordinator/inspect/search.go internal/control/coordinator/copies/damage.go" 's/[a-z.]*NoteFound(k.Record)/_ = k/'
plant pins-left-behind stranded-pins 13 internal/control/coordinator/commands/drain.go 's/case len(stranded) > 0:/case len(stranded) < 0:/'
# A pin whose loss the checker lets pass shows when the scenario rolls back to it.
plant pins-not-awaited pins "(13|await rollback: there is no checkpoint)" internal/control/coordinator/commands/drain.go 's/|| !r.command.Wait {/|| true {/'
plant last-call-ignored exit-status 13 internal/launch/supervisor/outcome.go 's/case call == nil:/case true:/'
plant missed-pin-forgotten exit-status 13 internal/control/catalog/catalog.go 's/c.Next.Roster, c.Next.Durable = nil, nil/&; c.Next.MissedPins = nil/'
plant command-unlogged no-agents 8 internal/control/epoch/visit.go 's/v.commit(ctx, cat, change.Entries)/v.commit(ctx, cat, change.Entries[:0:0])/; s/k != nil && !k.Saved()/false/'
plant halos-ignored reshard 3 internal/format/arrays/window.go 's/Box: b.Extent, /Box: b.Interior, /'
plant field-half-guarded by-value-overwritten 3 client/c/snapshot/guard.c 's/{span->address, span->address + span->bytes}, true/{span->address, span->address + span->bytes \/ 8192 * 4096}, true/; s/!is_still_protected(copied)/(false \&\& &)/'
plant half-chunk-revisited by-value-reshard 3 internal/node/restore/recent.go 's/copy(memory, chunk)/copy(memory, chunk[:len(chunk)\/2])/'
plant rule-forgotten thinning-steps 8 internal/control/coordinator/collect/keep.go 's/co.cat.Rule().Union(co.fleet.AskedRule())/co.fleet.AskedRule()/; s/co.rule().Union(policy.LoggedRule())/co.rule()/'
plant clock-runs-fast thinning-time 8 internal/control/coordinator/attempts/commit.go 's/ClockMs + max(0, elapsed)/ClockMs + max(0, 3*elapsed)/'
plant closed-is-complete watch 14 internal/adapt/watched/follow.go 's/s.finished(sets, ended)/s.finished(sets, true)/; s/if s.isSure(c) {/if true {/'
plant one-later-set watch 14 internal/adapt/watched/held.go 's/p, count) < 2/p, count) < 1/'
plant stale-window smooth-windows 3 internal/node/restore/window.go 's/ && w.halves\[w.wanted%2\] == w.wanted//'
plant left-packed smooth-restores 3 internal/format/bundle/pack.go 's/^\tchunk := Sealed{Raw(dst)/\tif p.Proven() { return Sealed{data: dst}, nil }\n&/'
plant rooms-leak smooth-tight 7 internal/node/tier/scratch.go 's/rooms.free = append(rooms.free, r)/_ = r/'
plant output-not-cut outputs 15 client/c/outputs/rewind.c 's/append_version(&p, version, 0, mark.bytes, to)/append_version(\&p, version, 0, version ? mark.bytes : lseek(from, 0, SEEK_END), to)/'
plant output-begun-anew outputs 15 client/c/outputs/versions.c 's/b->t.mark.bytes > 0 ? kdg_copy_marked/b->t.earlier.count == 0 ? kdg_copy_marked/'
plant one-copy-listed diskless-tight 8 internal/control/coordinator/confirm/reportable.go 's/ && !k.SingleCopy()//'
plant kept-has-one-copy diskless-repair "the checkpoint to outlast" internal/control/coordinator/copies/health.go 's/Pared || k.SingleCopy()/Pared || k.Saved()/'
plant lacking-rank-outvoted set-up "one set-up on all ranks" internal/control/coordinator/recall/votes.go 's/Recalled: !total.Lacking/Recalled: true/'
plant good-node-blamed bad-node "no blame for the program" internal/launch/blame/judge.go 's/if d.State, v.Nodes = state, append/if d.State, v.Nodes = min(state, pb.Blame_BLAMED), append/'
plant sick-rack-kept grey-loss-5 "the job stayed" internal/launch/supervisor/sick.go 's/return n.Sick != "" }) {/return false }) {/'
plant sick-rack-replaced-one-by-one grey-loss-5-large-rack "relaunches for the sickness" internal/launch/supervisor/sick.go 's/groups.i. = append(groups.i., name)/_ = i/'
plant keepers-release-at-once keeper-job 16 "internal/control/coordinator/leave/leave.go internal/control/coordinator/keepers/gather.go" 's/if j.AtStake(k) && /if !j.fleet.Keepers.Only() \&\& j.AtStake(k) \&\& /; s/ke.fetch(n, it)/_ = it/' # or the keepers might win the race
plant cache-unread third-power-cut "a restore that reads only" internal/node/restore/cache.go 's/if len(o.Refs) == 0 || /if true || /'
plant keepers-hold-one-copy shrink "(1|await a drain:|await enough copies on the keepers:)" "internal/control/coordinator/leave/leave.go internal/control/coordinator/keepers/gather.go" 's/len(health.Short()) > 0/false/; s/!j.copies.RedundantWith(b, nil, false)/len(j.copies.OwnHolders(b)) == 0/; s/!cover.Suffices()/cover.Racks() == 0 \&\& !slices.ContainsFunc(ke.fetches(), func(t *tasks.Task) bool { return t.Node != n \&\& t.Bundle() == b })/'
exit $missed
