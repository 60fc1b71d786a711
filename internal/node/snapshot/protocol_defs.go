//go:build ignore

package snapshot

/*
#include <stdint.h>
struct atomic_uint32_t { uint32_t value; };
struct atomic_uint64_t { uint64_t value; };
struct atomic_int64_t { int64_t value; };
#define _Atomic(type) struct atomic_##type
#include "history.h"
#include "protocol.h"
*/
import "C"

import "sync/atomic"

// +godefs map struct_atomic_uint32_t atomic.Uint32
// +godefs map struct_atomic_uint64_t atomic.Uint64
// +godefs map struct_atomic_int64_t atomic.Int64

type (
	frame        C.struct_message
	published    C.struct_published
	statusLayout C.struct_status_page
	header       C.struct_table
	entry        C.struct_entry
	span         C.struct_span
	keptEntry    C.kedge_kept_t
)

const (
	protocol       = C.PROTOCOL
	messageBytes   = C.sizeof_struct_message
	rankChunkBytes = C.CHUNK
	regionAlign    = C.ALIGN
	maxWorkers     = C.WORKERS
	maxEntries     = C.MAX_ENTRIES
	maxName        = C.MAX_FILE_NAME
	maxDescription = C.MAX_DESCRIPTION

	kindHello     kind = C.HELLO
	kindBegin     kind = C.BEGIN
	kindSkip      kind = C.SKIP
	kindWait      kind = C.WAIT
	kindProbe     kind = C.PROBE
	kindFetch     kind = C.FETCH
	kindRestored  kind = C.RESTORED
	kindCancel    kind = C.CANCEL
	kindBye       kind = C.BYE
	kindReply     kind = C.REPLY
	kindBusy      kind = C.BUSY
	kindPrepare   kind = C.PREPARE
	kindBuffer    kind = C.BUFFER
	kindAllocated kind = C.ALLOCATED
	kindPrepared  kind = C.PREPARED
	kindMapped    kind = C.MAPPED
	kindCopied    kind = C.COPIED
	kindEnded     kind = C.ENDED
	kindReshard   kind = C.RESHARD
	kindArrays    kind = C.ARRAYS
	kindHistory   kind = C.HISTORY
	kindVouch     kind = C.VOUCH
	kindMemo      kind = C.MEMO

	holdShift    = C.HOLD_SHIFT
	verbLabel    = C.LABEL
	verbKept     = C.KEPT
	verbRollBack = C.ROLL_BACK
	verbVersions = C.VERSIONS

	verbRecall  = C.MEMO_RECALL
	verbCompute = C.MEMO_COMPUTE
	verbVote    = C.MEMO_VOTE
	verbGrow    = C.MEMO_GROW
	verbKeep    = C.MEMO_KEEP
	verbForget  = C.MEMO_FORGET

	codeNone       = C.KEDGE_NONE
	codeSkipped    = C.KEDGE_SKIPPED
	flagPin        = C.KEDGE_PIN
	flagRequired   = C.KEDGE_REQUIRED
	flagTookTicket = C.TOOK_TICKET
	flagGrown      = C.GROWN

	phasePending  = C.PENDING
	phaseArmed    = C.ARMED
	phaseComplete = C.COMPLETE
	phaseVoid     = C.VOID

	chunkFree   = C.FREE
	chunkDone   = C.DONE
	chunkAgent  = C.AGENT
	chunkStolen = C.STOLEN
)
