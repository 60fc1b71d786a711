/* What a rank and its agent exchange. Both ends are on one machine, so integers
 * are native. After a change, run `go generate ./internal/node/snapshot`. */
#ifndef KEDGE_PROTOCOL_H
#define KEDGE_PROTOCOL_H

#include <stdint.h>

enum {
  PROTOCOL = 0x4b440004, /* "KD" and the version */
  CHUNK = 2 << 20,
  ALIGN = 64,
  WORKERS = 4, /* of the agent, on one snapshot */
  MAX_ENTRIES = 65536,
  MAX_NAME = 255,
  MAX_DESCRIPTION = 4096,
  MAX_FILE_NAME = 1023
};

/* Each kind lists its arguments, then {descriptors}, then -> its reply's. */
/* The code with which the agent ends the restore of an untold program, for a newer checkpoint has come back. */
enum { OVERTAKEN = -100 };

enum kind {
  /* Requests. A newer one cancels an older one. */
  HELLO = 1, /* rank, size, calls, run number; text is job NUL run; {side socket, a file with the store's name [NUL server]} */
             /* code is how many restores have ended since the last call */
             /* -> text is the agent's store, if it fits; {status page} */
  BEGIN,     /* seq, step, flags, the newest ID that it may replace; text is mode NUL reason NUL hold; {table, files} */
             /* without the ticket -> buffer ID, bytes, whether its pin is unrecorded, {buffer}; if skipped -> whether refused as unsafe */
  SKIP,      /* seq, step, flags; text is cause NUL detail; no reply */
  WAIT,      /* seq, durable, timeout in ns or -1 -> ID, step */
  PROBE,     /* bytes of the first snapshot, if there is no checkpoint, whether the program is untold */
             /* -> ID, step, the saved number of ranks */
             /* if that is another, how many ARRAYS there are; text is a note; {table} */
             /* a failure has the ID and step too, if the round had chosen a checkpoint */
  FETCH,     /* bytes wanted, 1 + the first that is needed, or 0 for all -> buffer ID, bytes, bytes verified, {buffer} */
             /* or -> window ID, bytes, the end of the stretch in it, 1 + its start, {window}; offsets wrap around in a window */
  RESTORED,  /* whether the run keeps its work since; code and text are the rank's failure; {see kdg_list_arrays and kdg_list_loaded} */
             /* -> whether any rank was resharded, whether any dropped a block, {if resharded, a table of the arrays that are not wholly loaded} */
  CANCEL,    /* seq, step and flags of a call that may have been skipped; no reply */
  BYE,       /* whether the rank's Slurm step has had a signal; the agent replies once the rank's snapshots are decided, and hangs up */
  /* From the agent, with the request's ID. */
  REPLY,
  BUSY, /* every second until the reply */
  /* On the side socket, which the helper thread reads. */
  PREPARE,   /* rank: bytes of the next snapshot, and its latest growth if it wants room for more; ends any earlier preparation */
  BUFFER,    /* agent: buffer ID, bytes, {buffer} */
  ALLOCATED, /* agent: buffer ID; its pages exist */
  PREPARED,  /* agent: no more buffers */
  MAPPED,    /* rank: done with those buffers */
  COPIED,    /* agent: seq; its workers have done all that they can */
  ENDED      /* rank: the table's phase is final */
};

/* A request between PROBE and FETCH, for other blocks than the rank saved. {A file with each region's
 * size, name and description, each ended by a NUL} -> bytes to fetch, {a file of 64-bit words}. For each
 * region in turn, the words are its offset in the buffer, its uncovered cells and its number of patches. Each
 * patch follows: its offset in the region, its run of bytes, its number of levels, and their counts and spacings. */
enum { RESHARD = 32 };

/* A request straight after PROBE -> {a table of the global arrays that any rank can load}. */
enum { ARRAYS = 33 };

/* On the side socket. Rank: its time. The agent sends that back once the leader has shown that the run is still the current one. */
enum { VOUCH = 48 };

/* A request of history.h. Its first argument says which. */
enum { HISTORY = 64 };
enum {
  LABEL,     /* seq; text is the label */
  KEPT,      /* -> how many, {an array of kedge_kept_t} */
  ROLL_BACK, /* ID */
  VERSIONS   /* text is a VeloC name -> the same as KEPT, and after that array, each one's version of the name */
};

/* A request about a remembered set-up. Its first argument says which. The stamps are those of KEDGE_MEMO. */
enum { MEMO = 80 };
enum {
  MEMO_RECALL,  /* launch, floor, ordinal -> {the memo}; or KEDGE_ELOST, which stands for the rank's vote against */
  MEMO_COMPUTE, /* the same, from a rank that knows that all will compute -> nothing */
  MEMO_VOTE,    /* whether the rank has verified the memo -> whether all ranks have */
  MEMO_GROW,    /* bytes -> {the new memo, with that much room} */
  MEMO_KEEP,    /* its bytes, or 0 to give it up */
  MEMO_FORGET   /* launch */
};

/* Flags of BEGIN, beside those of kedge_checkpoint. The bits from HOLD_SHIFT up are the seq of the hold's first call.
 * GROWN: the rank learnt its size only in this call, so no buffer could be ready. It touches the new pages itself, or gives up. */
enum { TOOK_TICKET = 1 << 16, GROWN = 1 << 17, HOLD_SHIFT = 24 };

/* A buffer's ID rises by 1 with each change of its size. Its bits from MEMFD_SHIFT up name its memfd, unless they are 0. */
enum { MEMFD_SHIFT = 32 };

/* Every message has this size, in every version, and is sent in one piece. */
struct message {
  uint32_t protocol, kind;
  uint64_t id;
  int64_t code; /* a KEDGE_* result */
  uint64_t arg[4];
  char text[1024];
};

struct published {
  uint64_t run_number;
  int64_t saved_id, saved_step, durable_id, durable_step, skips;
  int64_t due_ns; /* CLOCK_REALTIME; 0 is never */
  uint64_t stop;
  char skip_reason[512];
};

/* Written by the agent, but for the ticket and `advised`. */
struct status_page {
  /* The ID of a buffer that the rank may fill without asking, or 0. Whichever side
   * swaps it for 0 has the buffer. The rank's next request is then a BEGIN for it. */
  _Atomic(uint64_t) ticket;
  _Atomic(uint64_t) heard;    /* the seq of the latest BEGIN that the status allows for */
  _Atomic(uint64_t) sequence; /* odd while `now` is written */
  struct published now;
  _Atomic(uint64_t) saved_seq, skipped_seq; /* of the run's latest calls that the agent knows to be so */
  _Atomic(uint64_t) settled_seq;            /* no call up to this one still waits for a shard */
  _Atomic(uint64_t) room_beat;              /* rises while a drain is making room for a required call */
  _Atomic(uint64_t) store;                  /* a hash of the store's identity, once the run has a number */
  _Atomic(uint64_t) advised;                /* kedge_advise sets it as a sign of life, and the agent clears it */
  _Atomic(uint32_t) borrowing;              /* a futex: the low bits of a call's seq while the agent wants that rank's core, or 0 */
  _Atomic(uint32_t) pulling;                /* the same, while the agent is reading the chunks that the rank has yet to copy */
};

/* Only the rank changes the phase, and it never writes to the buffer once the
 * phase is COMPLETE or VOID. It holds a flock on the table until it unmaps it, by
 * which the agent knows that a rank that has gone can write no more. */
enum phase { PENDING, ARMED, COMPLETE, VOID };

/* A chunk goes from FREE to DONE through RANK or AGENT + worker. A rank that
 * cannot wait for a worker copies the chunk to that worker's side buffer, and sets
 * STOLEN + worker; the worker then takes those bytes, not its own. */
enum { FREE, DONE, RANK, AGENT = 0x10, STOLEN = 0x20 };

/* A table is a sealed memfd made for one snapshot: this header, its entries, its
 * spans, a 32-bit state for each chunk, and the names. Its last WORKERS chunks
 * are the side buffers. A probe's table ends after its names, and has no states. */
struct table {
  _Atomic(uint32_t) phase;
  _Atomic(uint32_t) hint; /* 1 + the chunk that the rank will want next, or 0 */
  _Atomic(int64_t) pause_ns, stall_ns;
  uint64_t bytes;
  uint32_t entries, spans, chunks, name_bytes;
  char why[464]; /* with VOID: cause NUL detail */
};

struct entry {
  uint64_t offset, bytes;
  int64_t mtime_ns; /* of a file */
  uint32_t name_at;
  uint16_t name_bytes, is_file; /* a NUL follows the name */
  uint32_t description_at, description_bytes; /* among the names, and a NUL follows it too */
};

/* Memory that is copied chunk by chunk, in order of offset. The rank has copied
 * all its other memory by the time the phase is ARMED. */
struct span {
  uint64_t address, offset, bytes;
};

#endif
