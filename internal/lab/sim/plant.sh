#!/bin/bash
# Shows that the simulation can fail. Each bug is planted in a scratch copy of one
# file, and one of the first 300 seeds must then end in a violation, and in none without the bug.
#
#   internal/lab/sim/plant.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
wanted=" $* " missed=0 simulation=TestPromises
packages=(./internal/control/{coordinator,epoch})
go test -c -vet=off -o "$scratch/sound" ./internal/lab/sim

# plant BUG FILE SED-SCRIPT [TEST]. A bug that the simulation does not reach must fail that test, of one of the packages.
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  sed "$3" "internal/$2" >"$scratch/planted.go"
  if cmp -s "internal/$2" "$scratch/planted.go"; then
    echo "$1 no longer applies to $2; update its line in $0" >&2
    exit 2
  fi
  echo "{\"Replace\": {\"internal/$2\": \"$scratch/planted.go\"}}" >"$scratch/overlay.json"
  if (($# > 3)); then
    go test -vet=off -overlay "$scratch/overlay.json" -run "^$4$" "${packages[@]}" >"$scratch/out" 2>&1 || true
    if grep -q -- "--- FAIL: $4" "$scratch/out"; then echo "caught $1: $4"; else echo "MISSED $1" && missed=1; fi
    return
  fi
  go test -c -vet=off -overlay "$scratch/overlay.json" -o "$scratch/sim" ./internal/lab/sim
  for from in $(seq 1 20 300); do
    "$scratch/sim" -test.run "$simulation" -from "$from" -seeds 20 >"$scratch/out" 2>&1 || true
    if found=$(grep -m1 -oE 'seed [0-9]+ at .*' "$scratch/out"); then
      read -r _ seed _ <<<"$found"
      if "$scratch/sound" -test.run "$simulation" -seed "$seed" >/dev/null; then
        echo "caught $1: $found"
      else
        echo "seed $seed fails without $1 too" && missed=1
      fi
      return
    fi
  done
  echo "MISSED $1"
  missed=1
}

plant no-confirmation control/coordinator/confirm/confirm.go 's/{ w.wanted = w.cat.Version }/{ w.confirm(w.cat.Version) }/'
plant no-wait-for-half control/coordinator/fleet/members.go 's/have >= need/have >= 0/'
plant no-time-to-regroup control/coordinator/triage/deaths.go 's/mayYetFindLeader := /&false \&\& /'
plant dead-node-awaited control/coordinator/triage/deaths.go 's/case tr.DownFor(n) < tr.worthWaiting(n):/case true:/'
plant stalled-agent-is-lost control/coordinator/triage/deaths.go 's/wait = tr.stallWait()/wait = 0/'
plant stragglers-unhailed control/coordinator/triage/hails.go 's/return c.sign == NoSign && /return false \&\& c.sign == NoSign \&\& /'
plant stalled-host-hailed-once control/coordinator/triage/hails.go 's/case c.sign != Answers || /case true || /' TestAStalledAgentIsWaitedForWhileItsHostAnswers
plant stragglers-falter control/coordinator/triage/deaths.go 's/(sign == Silent || /(sign != Refuses || /' TestStragglersDoNotPutOffTheVerdictOnTheLastLeadersRack
plant no-barrier control/coordinator/fleet/members.go 's/} else if joining {/} else if false {/'
plant no-recall control/coordinator/fleet/recall.go 's/!f.cat.JobHasSaved() || !f.AwaitsNodes()/true || !f.AwaitsNodes()/'
plant no-restore-wait control/coordinator/restores/restores.go 's/if len(passed) > 0 && /if false \&\& /'
plant sweep-before-tombstone control/catalog/ledger.go 's/dirs\[dir\] = true/_ = dir/'
plant manifest-unannounced control/coordinator/storework/drain.go 's/case catalog.Filled(k) && w.cat.Announced(k):/case catalog.Filled(k):/'
plant passed-pin-is-floor control/catalog/checkpoints.go 's/if !k.PassedOver {/if true {/'
plant pins-ignored control/catalog/retain.go 's/pinned: *c.cat().Pinned(id)/pinned: false/'
plant floor-ignored control/catalog/policy.go 's/ && k.Record.Id >= floor//'
plant gaps-ignored control/catalog/policy.go 's/k.Saved() && !k.Lost() && !k.PassedOver && k.Record.Id/k.Saved() \&\& !k.Lost() \&\& k.Record.Id/' TestARunThatOutlivesItsEpochStillPassesOver
plant unreachable-counted control/catalog/retain.go 's/return alive(k) && whole(k)/return alive(k)/'
plant one-rope-abandons control/coordinator/fleet/leaving.go 's/!slices.ContainsFunc(d.fleet.Live(), holds)/holds != nil/' TestOneRopeThatHoldsShowsThatTheLauncherLives
plant idle-while-undrained control/coordinator/commands/windup.go 's/ || s.Undrained()//' TestAJobIsIdleOnlyOnceItsLastCheckpointIsDurable
plant record-in-one-domain control/coordinator/confirm/records.go 's/cover.Suffices()/cover.Lacks() <= 1/'
plant drop-untold control/changes/reports.go 's/if listed < len(r.told) {/if listed+1 < len(r.told) {/'
plant change-untold control/changes/reports.go 's/if t.holding != h && /if t.holding == nil \&\& /'
plant picture-outlives-session control/coordinator/fleet/sessions.go 's/n.picture, n.touchedCopies = /_, n.touchedCopies = /'
plant finding-outlives-copy control/coordinator/copies/survey.go '/^\tc.lookAgainAt(bundle)$/d'
plant verdict-outlives-standing control/coordinator/collect/grounds.go 's/secure\[c\] != co.secure\[c\] || //'
plant unsynced-commit control/coordinator/copies/copies.go 's/(synced || !disk)/(synced || !disk || true)/' TestDisklessPartnersDoNotSaveTheBundleOfANodeWithADisk
plant surplus-dropped-blindly control/coordinator/copies/surplus.go 's/len(c.copies\[b.GetId()\]) <= copies/b == nil/; s/return fleet.CoverOf(/return true || fleet.CoverOf(/'
plant first-save-unstored control/catalog/ledger.go 's/return c.Stored.Job == c.Next.Job && /return /' TestAJobsFirstSaveWaitsForTheStoreLog
plant drains-outrun-deletion control/coordinator/storework/drain.go 's/ || sweepsBehind / || false /' TestDrainsWaitForASweepThatIsBehind
plant last-drain-waits control/coordinator/storework/drain.go 's/ && !w.hurried(urgent)//' TestDrainsWaitForASweepThatIsBehind
plant sweep-takes-later-drains format/ledger/sweep.go 's/ || d.Number > lastDrain//'
plant sweep-takes-drain-in-hand control/catalog/ledger.go 's/dirs\[k.Dir\] = true/_ = k/'
plant gap-not-awaited control/catalog/notices.go 's/return c.WithheldFrom != 0 && /return false \&\& /'
plant witnessed-pins-ignored control/coordinator/confirm/notices.go 's/all = append(all, kept)/all = append(all, \&pb.Notices{Gaps: kept.Gaps})/' TestAPinThatOnlyANoticeNamesIsListedAndCanBeGivenUp
plant witnessed-gaps-ignored control/coordinator/confirm/notices.go 's/all = append(all, kept)/all = append(all, \&pb.Notices{Pins: kept.Pins, Missed: kept.Missed})/' TestAGapThatOneNodeStillKeepsOutlivesTheCluster
plant job-mark-deleted format/ledger/jobmark.go 's/ && entry.ResetAt != 0 {/ || entry.Floor != 0 {/'
plant one-witness control/coordinator/confirm/notices.go 's/w.mostOfRoster(keepsAll)/w.fleet.CountOf(w.cat.Members, keepsAll) > 0/'
plant lineage-forgotten control/catalog/runs.go 's/if op.Resumes.GetSavedSince() {/if op.Resumes != nil {/' TestARunThatOutlivesItsEpochStillPassesOver
plant replaced-run-resumes control/coordinator/runs/succession.go 's/case ru.cat.Ended(id):/case false:/; s/if s.number == 0 {/if s.number == 0 || s.alive {/'
plant saved-before-durable control/catalog/viastore.go 's/return k.ViaStore() && /return false \&\& /'
plant rescued-too-soon control/coordinator/attempts/viastore.go 's/return at.Stranded(k) && !slices/return at.Stranded(k) || false \&\& !slices/' TestALentCopyIsNoDomainAndTheStoreStandsInOnceNoPeerCan
plant fork-guessed control/catalog/fork.go 's/if theirs == nil {/if true {/'
plant fork-never-decided control/catalog/fork.go 's/return latest >= c.partedAt/return false \&\& latest >= c.partedAt/'
plant backup-believes-nodes control/catalog/foreign.go 's/return record.Foreign || unlisted(c.Next, record) ||/return/'
plant backup-repeats-ids control/epoch/claim.go 's/, epochAt(how.now))/)/'
plant epoch-outlives-its-ids control/catalog/ids.go 's/if c.left() > 0 {/if true {/' TestAnEpochEndsWhenItsIDsDo
plant unpin-gives-up-the-rule control/catalog/commands.go 's/ && !reach.Whole(k) {/ {/' TestOnlyAnUnpinOfWhatIsOutOfReachGivesItUp
plant summary-loses-its-copies control/coordinator/copies/summarized.go 's/return s.listed\[call{h.Run, h.Seq}\] > 0/return false/' TestACopyOfASummarizedCheckpointStaysUntilTheStoreIsLookedAt
plant summary-never-expanded control/coordinator/summaries/summaries.go 's/case k.Summarized() && needed:/case false:/' TestASummaryIsListedAndRolledBackToAsItsRecordWas
plant summary-takes-any-manifest format/pb/summary.go 's/return s == nil || /return true || /' TestASummaryTakesNoOtherManifestForItsOwn
plant restart-taken-for-backup control/epoch/claim.go 's/EndEpoch(claim, number-1)/EndEpoch(claim, number-2)/'
plant members-unwitnessed control/coordinator/confirm/confirm.go 's/needed.members = w.rosters.unlogged(w.cat)/needed.members = nil/'
plant members-unheard-of control/coordinator/fleet/roster.go 's/if !witness.joining {/if true {/' TestANodeThatOnlyANoticeNamesJoinsTheRoster
plant empty-disks-vouch control/coordinator/fleet/roster.go 's/m.Disk == 0 ||/true ||/'
plant lent-copy-counts control/coordinator/copies/copies.go 's/h.Lent && !lent ||/false \&\& !lent ||/'
plant rollback-ahead-of-store control/catalog/rollback.go 's/k.Route = pb.Checkpoint_BY_STORE/if source.InStore() { & }/'
plant pin-returns-unrecorded control/coordinator/attempts/unsaved_pins.go 's/witnessed := !at.cat.Unwitnessed ||/witnessed := true ||/'
plant unrecorded-pin-succeeds control/coordinator/attempts/unsaved_pins.go 's/case .*DebtUnstored(a.seq):/case false:/'
plant pin-never-owed control/coordinator/attempts/unsaved_pins.go 's/a.step); entry != nil {/a.step); false {/'
plant owed-newest-takes-pins-turn control/catalog/policy.go 's/drain.PinTurn = k != pinned ||/drain.PinTurn = false \&\& k != pinned ||/' TestStories/owed-newest-starves-pins
plant waits-starve-pins control/coordinator/storework/drain.go 's/ && !w.keepsItsTurn(k, urgent)//' TestStories/occasional-wait-starves-pins
plant copies-of-damaged-released control/catalog/retain.go 's/why.restoring || !Secure(k)/why.restoring || !k.Durable()/' TestStories/store-damage-released
plant damage-dies-with-leader control/coordinator/coordinator.go 's/^\tc.term = /\tfor _, k := range cat.Checkpoints { k.Health.Bad = nil }\n&/' TestStories/unpinned-damage-forgotten
plant copies-go-unlooked control/coordinator/storework/proof.go 's/if !w.LookedAt(k, p.asked) || /if /'
plant unpin-ahead-of-log control/coordinator/collect/keep.go 's/Pins: policy.PinsInDoubt(), //'
plant kept-is-thinned control/catalog/thinned.go 's/!slices.Contains(r.reasons, reasons{id: k.Record.Id, draining: true})/false/'
plant sickness-forgotten control/coordinator/fleet/fleet.go 's/Recall(f.cat.Ailments,/Recall(nil,/'
plant slow-network-blamed control/fitness/survey.go 's/standsOut = 4/standsOut = 0/'
plant sick-leader-stays control/coordinator/rest.go 's/!c.fleet.Standing(self).MustYield()/true/'
plant sick-voters-stay control/coordinator/roles/voters.go 's/ro.electable(count)/ro.fleet.Live()/'
plant sick-partners-stay control/coordinator/roles/partners.go 's/len(well) < len(nodes)/false/; s/ || unfit(p)//'
plant home-forgotten control/coordinator/copies/homes.go 's/len(strayed) == 0/true/' TestALostNodesWaitingCopyMovesToTheNodeThatHasReplacedIt
plant heir-presumed control/coordinator/copies/care.go 's/return h.Inherited && /return h.Node != copy.Node \&\& /' TestALostNodesWaitingCopyMovesToTheNodeThatHasReplacedIt
plant unknown-goes-for-room control/coordinator/collect/unknown.go 's/case !co.cat.History().LeftUnknown():/case false:/' TestCopiesThatAnAbsentNodeMayVouchForStayThoughTheirRoomIsNeeded
plant earlier-rollback-gives-up-pins control/catalog/unknown.go 's/if g.Command != 0 && /&!g.Pins \&\& /' TestCopiesThatARollbackMayHavePinnedGoForRoomOnlyAfterAnotherRollback
plant later-runs-may-be-pins control/coordinator/collect/unknown.go 's/ && !co.cat.History().RanSincePins(h.Run)//' TestALaterRunsCopiesAreNoPinsOfARollback
plant unheard-pins-settled control/catalog/unknown.go 's/return c.HasSaved || /return true || /' TestALaterRunsCopiesAreNoPinsOfARollback
plant heard-pins-unsettled control/catalog/unknown.go 's/if c.knowsAllBefore(newest) {/if false {/' TestARollbackThatHasHeardAllNodesLeavesNoCopiesInDoubt
plant drains-end-keeps-room control/coordinator/collect/gate.go 's/return unfinished && /return false \&\& unfinished \&\& /' TestADrainThatLacksOnlyItsEndKeepsOneCopyIfRoomIsShort
plant unlogged-pin-pared control/catalog/retain.go 's/lastDurable: why.lastDurable}/lastDurable: why.lastDurable, pinned: why.pinned}/' TestAPinThatLacksOnlyItsLogEntryKeepsItsCopiesAndTakesTheDrainsRoom
plant backlog-hides-slow-node control/coordinator/attempts/late.go 's/ && !slowAtWork {/ \&\& (!slowAtWork || true) {/' TestANodeIsSickForItsOwnPaceWhileEarlierSavesAreOpen
plant thinned-stays-in-doubt control/coordinator/collect/unknown.go 's/else if h.Thinned {/else if false {/' TestTheCopiesOfAnEarlierEpochsThinnedDrainAreNotInDoubt
plant restore-gets-no-second-copies control/coordinator/collect/gate.go 's/return g.restoreTakes(other) || /return true || /' TestInAnOutageARestoreGetsTheRoomOfSecondCopiesButOfNoLastOne
plant last-call-taken-for-unmade control/coordinator/collect/unknown.go 's/h.Seq > made/h.Seq >= made/' TestOnlyACallThatSomeNodeNeverMadeIsNotInDoubt

plant memory-goes-unlooked control/coordinator/collect/gate.go 's/d.allowed = d.allowed || d.proof.Holds(g.co.ReadsBack(id))/& || g.co.shed[id] \&\& !g.soon(d)/' TestNoCopiesGoIfTheStoreCannotBeLookedAt

plant read-back-bars-drains control/coordinator/tasks/turns.go 's/if forRestore(n) {/if wants {/' TestADrainBeginsBesideAReadBack
plant read-back-never-yields control/coordinator/tasks/queue.go 's/if ts.using.Verify.+ts.using.ReadBack. <= keep {/if true {/' TestTheJobsEndInterruptsAReadBackWhichThenResumes
plant rewrite-waits-for-drain control/coordinator/tasks/queue.go 's/return u == Search || u == Rewrite/return false/' TestARewriteTakesADrainsSlotAtOnceAndGivesItBack
plant restore-cancels-drain control/coordinator/tasks/queue.go 's/case t.done > 0 && /case false \&\& /' TestADrainKeepsItsWorkWhileARestoreReadsTheStore
plant task-keeps-its-turn control/coordinator/tasks/turns.go 's/if slices.ContainsFunc(waiting, forRestore) {/if false {/' TestARestoresReaderTakesATasksTurn
plant large-bundles-late control/coordinator/tasks/order.go 's/^const slack = .*/const slack = 0/' TestUnevenBundlesFillTheStore
plant unread-called-intact control/coordinator/commands/series.go 's/subject != nil && !subject.missed ||/subject == nil || true ||/' TestAVerifyEndsBesideDrainsAndVouchesOnlyForWhatItHasRead
plant pin-after-last-drain control/coordinator/commands/ending.go 's/if !d.ending {/if true {/' TestAfterTheLastDrainOnlyWhatIsDurableIsPinned
plant read-backs-stop-saves control/coordinator/collect/gate.go 's/ || g.waiveReadBack()//' TestSavesGoOnInAnOutageWithThreeReadBacksWaiting
plant lost-month-untold control/catalog/retain.go 's/r.lost = c.lostBy(limits.Durable, whole)//' TestALostMonthIsNamedUntilItIsGivenUp
plant leader-keeps-own-clock control/coordinator/term/term.go 's/return t.Add(-c.Skew)/return t/' TestANewLeaderTimesADrainByTheEpochsClock

simulation=TestMonthsOutliveRot
plant month-goes-unread control/coordinator/collect/keep.go 's/ || co.kept.NamesByStep(id)//'
plant read-back-believed control/coordinator/storework/proof.go 's/if report != nil && report.Error == "" {/if report != nil {/'

simulation=TestACheckpointSurvivesARow
plant rows-ignored control/placement/zones.go 's/zones\[rack.Name\] = domain/_ = domain/'
plant repair-awaits-the-dead control/coordinator/repair/repair.go 's/ && re.term.Since(re.fleet.LastLoss()) < re.fleet.ReconnectTime()//'
plant repair-slows-restore control/coordinator/repair/links.go 's/if inTheWay && /if false \&\& inTheWay \&\& /' TestRepairLeavesTheLinkToASpareAndThenUsesWhatThatHasRead

simulation=TestADrainThatRests
plant rest-beside-a-pin control/coordinator/storework/rest.go 's/ || w.storeIsNeeded(next)//'
plant rest-without-limit control/coordinator/storework/rest.go 's/w.lastDrain, w.durableWithin())/w.lastDrain, time.Hour)/'

simulation=TestHandOvers
plant donors-count control/coordinator/copies/copies.go 's/if !c.cat.HasDonors() && .*{/if true {/'
plant donors-take-copies control/coordinator/fleet/fleet.go 's/n.Live() && n.CopiesCount()/n.Live()/'
plant successors-are-members control/coordinator/handover/lobby.go 's/case allocation == h.cat.Stored.Allocation,/& first.Successor,/'
plant released-unrecorded control/coordinator/leave/leave.go 's/if j.AtStake(k) && /if false \&\& /'
plant released-before-resuming control/coordinator/handover/donors.go 's/if h.mayGoBack() || /if /'
plant released-while-away control/coordinator/handover/donors.go 's/return lastHope \* h.term.RestoreWait(), true/return h.term.RestoreWait(), true/' TestDonorsThatAreAwayWithTheOnlyCopiesGetTwentyWaits
plant released-ahead-of-log control/coordinator/handover/lobby.go 's/if h.cat.Stored.Handover == nil {/if true {/'
plant ceded-mid-save control/coordinator/handover/cede.go 's/return running || saving || /return running || /'
plant run-after-cession control/coordinator/runs/succession.go 's/if ru.cat.Cession != nil {/if false {/' TestNoRunBeginsInAnEpochThatHasHandedOver
plant nodes-confirm-beside-donors control/catalog/handover.go 's/ && stored.Handover == nil//' TestEchoesConfirmNothingWhileDonorsMayTakeTheJobBack
simulation=TestSmallJobs
plant keepers-await-a-resume control/coordinator/handover/donors.go 's/settled = h.attended/_ = h.attended/'
plant keepers-unattended control/coordinator/handover/donors.go 's/settled = h.attended/settled = true/'
plant unfit-keepers-accepted control/coordinator/handover/standby.go 's/= nil, b.trial.unfit, true/= nil, "", true/'
plant keepers-claim-unasked control/epoch/role.go 's/, w.role == heir && w.Hello.Keeper:/:/' TestKeepersNeverClaimAJobThatTheyWereNotGiven
plant halt-after-last-look control/coordinator/commands/halt.go 's/case d.requeuer != "" && /case false \&\& /' TestAHaltAfterTheLastLookFailsUntilAnotherLauncherComes
plant silence-taken-for-death control/epoch/role.go 's/ && (w.entry.Vacant || dead())//' TestASuccessorClaimsOnlyOnceTheOldVotersAreDead
plant guest-claims-without-roster control/epoch/epoch.go 's/moved || w.entry == w.outline/moved/' TestAGuestClaimsOnlyAfterItsOwnReadOfTheRoster
plant silent-keepers-forgotten control/epoch/role.go 's/ || w.role == stranger && claim.Keeping != nil//' TestAnyAgentTakesSilentKeepersAsDonors
plant backup-claim-followed control/epoch/epoch.go 's/if w.joined != nil && !catalog/if false \&\& !catalog/' TestAnAgentFollowsNoClaimOnABackup
plant same-number-same-log control/epoch/epoch.go 's/ || w.stillSince.IsZero() && w.joined != nil//' TestAnAgentFollowsNoClaimOnABackup
simulation=TestKeepersOutliveARow
plant bid-judged-by-racks control/coordinator/handover/standby.go 's/placement.PlaceIn(zoning, k)/placement.PlaceIn(nil, k)/; s/zoning := fleet/_ = fleet/'
plant keepers-draw-their-own-zones control/coordinator/roles/zones.go 's/zoning == nil || !ro.cat.HasDonors()/zoning == nil || true/'

simulation=TestShrinking
plant leavers-count control/coordinator/copies/copies.go 's/ && len(c.fleet.Keepers.Leavers()) == 0//'
plant shrunk-with-voters-outside control/coordinator/keepers/shrink.go 's/ || !ke.fleet.Named(v.Name).Keeper()//'
plant shrunk-ahead-of-log control/coordinator/keepers/shrink.go 's/ && ke.cat.Flushed(ke.cat.Keepers.Released)//'
plant kept-left-behind control/coordinator/leave/leave.go 's/if j.AtStake(k) && /&(k.Record.Id == j.cat.LastId || j.collector.BoundForStore(k.Record.Id)) \&\& /'
plant keepers-lopsided control/placement/shelve.go 's/2\*inZone/0*inZone/'
plant keepers-in-one-row control/coordinator/roles/zones.go 's/return ro.cat.Keepers.Zones, true/return nil, true/'

packages=(./internal/lab/sim)
plant cachers-untold control/coordinator/copies/copies.go 's/range c.Caches.Of(b) {/range c.Caches.Of(b)[:0] {/' TestAThirdOfTheNodesAreLostAndOnlyTheirShareIsReadFromTheStore
plant told-rank-overtaken control/coordinator/restores/newer.go 's/t.untold < run.Size/t.untold == 0/' TestAThirdOfTheNodesComeBackWhileTheStoreIsRead

packages=(./internal/control/catalog)
plant unread-needs-nothing control/catalog/rounds.go 's/ || Unread(k))/)/' TestNothingIsDeletedBecauseACheckpointCannotBeRead
plant unread-has-no-step control/catalog/ledger.go 's/return log.Durable\[i\].Step/return nil/' TestAnUnreadCheckpointIsMissedOnlyIfTheRuleNamesItsStep
plant lost-round-end-goes control/catalog/rounds.go 's/(!earlier.Durable() || /(!Secure(earlier) || /' TestNothingIsDeletedBecauseACheckpointCannotBeRead

packages=(./internal/control/cluster)
plant silent-host-gets-leeway control/cluster/hail.go 's/if !h.quiet(timing.Glance) ||/if true ||/' TestAHailBearsWhatSlowHostsForetell
exit $missed
