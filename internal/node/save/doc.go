// Package save makes a bundle of a node's snapshots: it hashes and compresses them, and sends them to partners.
//
// # The order of a save
//
// This follows one chunk from the program's call to the store. Each step names the function to read, after its file.
// Steps 2 to 5 overlap, since a chunk goes on as soon as it is ready.
//
// In the rank and its node's agent:
//
//  1. The rank asks for a snapshot (client/c/calls/checkpoint.c: kedge_checkpoint). The agent counts the call
//     (node/snapshot/session.go: begin), and reserves memory and disk for the shard (node/save/draft.go: Admit).
//     If there is no room, the checkpoint is skipped here.
//  2. The chunk is copied to a buffer that both share (client/c/snapshot/chunks.c: kdg_copy_if_free). The agent
//     sees it arrive (node/snapshot/capture.go: fill). The program may then change its state.
//  3. The agent hashes the chunk, compresses it, and decodes it again as a check (node/save/capture.go: take).
//     It is now sealed, and every later step handles the same bytes.
//  4. The agent chooses partners, and hedges a slow one (node/hedging/hedging.go: steer). It sends them the chunk
//     (node/save/push.go: stream).
//
// In a partner's agent, and then in both:
//
//  5. The partner receives the chunk (node/transfer/receive.go: takeChunks), verifies it, and puts it on its disk or in its
//     memory (node/holdings/intake.go: Put).
//  6. When all of its ranks' chunks are sealed, the owner makes the bundle's index (node/save/draft.go: Seal), and
//     moves the bundle out of the buffers (node/holdings/move.go: run). The partner checks its copy against that
//     index, and syncs it (node/holdings/intake.go: Seal). Each reports its copy to the leader.
//
// In the leader:
//
//  7. A bundle is safe once its copies are far enough apart, and one is synced (control/coordinator/copies/copies.go: Safe).
//     When all are, one Raft entry commits the checkpoint (control/coordinator/attempts/commit.go: tryCommit).
//  8. The store, or most of the nodes, confirm that no other leader has taken over (control/coordinator/confirm/confirm.go: StepConfirm).
//  9. Nodes in two domains sync the commit record. The checkpoint is then saved (control/coordinator/attempts/save.go: StepSaves),
//     and the ranks may hear so (control/coordinator/confirm/reportable.go: Reportable).
//
// From there to the store:
//
//  10. The leader chooses a saved checkpoint to drain (control/coordinator/storework/drain.go: StepDrain), and a holder
//     for each bundle (control/coordinator/storework/bundles.go: drainBundle).
//  11. That holder verifies the chunk again, and writes it to the bundle's file (node/tasks/drain.go: drain).
//  12. When all files are synced, the leader writes the manifest (control/coordinator/storework/manifest.go: writeManifest).
//     The checkpoint is durable once the store log lists it (control/coordinator/storework/manifest.go: AnnounceDurable).
//  13. The nodes give up their copies only through one gate (control/coordinator/collect/dispensable.go: Dispensable).
//
// If there is no second domain, steps 10 to 12 take the place of steps 4, 5 and 9 (control/coordinator/attempts/viastore.go: needsStore).
package save
