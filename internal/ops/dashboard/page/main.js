import { attempts, bars, isFault, timeline } from "./charts.js";
import { byId, clock, count, day, html, patch, prose, size, span, write } from "./dom.js";
import { showKept } from "./kept.js";
import { onSearch, showMap } from "./map.js";
import { showRuntime } from "./runtime.js";

// The server answers within 8 s even if it finds no leader.
const REFRESH_MS = 2000, STALE_MS = 6000, GIVE_UP_MS = 12000;
const TONES = {
  damage: "fault", skipped: "skipped", restore: "restore", rollback: "restore", reset: "restore", halt: "restore",
  "node-up": "saved", "store-up": "saved", found: "saved", run: "durable", epoch: "durable",
};
// The badge names these states if nothing is wrong, since a job that is not running must not look like one that is.
const CALM_STATES = ["finished", "stopped", "starting"];
const main = document.querySelector("main");
// shown is the last answer: a leader's status, or else what the store alone can tell. It came at received.
// trouble says why the last look brought none.
let shown, received = Date.now(), trouble, job = "";

const banner = ({ text, detail }) => html("li", { "data-key": text.replace(/\d\S*/g, "") },
  ...prose(text), ...(detail ? [html("details", {}, html("summary", {}, "the whole error"), ...prose(detail))] : []));

// showVerdict runs by the clock, since a connection that hangs causes no event.
function showVerdict() {
  const age = Date.now() - received, stale = Boolean(trouble) || age > (shown?.summary ? STALE_MS : GIVE_UP_MS);
  if (!shown && !stale) return;
  let level = "unknown", word = shown ? "stale" : level, banners = [trouble ?? { text: "The last request has had no answer yet." }];
  if (!stale) {
    const verdict = shown.summary ?? shown, calm = ["ok", "unknown"].includes(verdict.level) && CALM_STATES.includes(verdict.state);
    [level, banners] = [calm ? verdict.state : verdict.level, shown.banners];
    word = level;
  } else if (shown) {
    banners.push({ text: `The data below is stale: it is from ${clock(received)}, ${span(1000 * Math.floor(age / 1000))} ago.` });
    write("where", "the ranks and nodes are not known now");
  }
  write("level", word);
  byId("level").className = `badge ${level}`;
  byId("problems").className = level;
  patch(byId("problems"), banners.map(banner));
  main.classList.toggle("stale", stale);
  document.title = `${word}: Kedge ${job}`;
}

const card = ([title, value, note, tone]) =>
  html("div", { class: "panel" }, html("span", { class: "quiet" }, title), html("strong", tone ? { class: tone } : {}, value), html("span", { class: "quiet" }, note));
const point = (p) => (p ? [`step ${p.step}`, `taken ${span(p.age_ms)} ago`] : ["none", ""]);
const lastRecovery = (runtime) => ["Last recovery", ...(runtime?.last_recovery_ms ? [span(runtime.last_recovery_ms), "from failure to work"] : ["none", ""])];

function showCards({ summary: s, drain, runtime }) {
  const risk = (r) => (r.back_to && !r.text.startsWith("unknown") ? [`${span(r.work_ms)} lost`, `back to step ${r.back_to.step}`] : r.text.split(": "));
  const draining = s.drain_stalled_ms ? ["stalled", `no byte has moved for ${span(s.drain_stalled_ms)}`, "warning"]
    : drain?.id ? [`${Math.floor((100 * drain.bytes_done) / (drain.bytes || 1))}%`, `of ${size(drain.bytes)}` + (s.drain_left_ms ? `, ${span(s.drain_left_ms)} left` : drain.bytes_done ? ", finishing" : "")]
    : ["idle", ""];
  patch(byId("cards"), [
    ["If a rack dies now", ...risk(s.if_a_domain_dies)],
    ["If every node dies", ...risk(s.if_all_nodes_die)],
    ["Newest saved", ...point(s.newest_saved)],
    ["Newest durable", ...point(s.newest_durable)],
    ["Drain", ...draining],
    lastRecovery(runtime),
  ].map(card));
}

function showStoredCards({ kept, unlisted, lost_checkpoints: lost, runtime }) {
  const newest = kept.findLast((k) => k.state === "durable" && !k.passed_over);
  patch(byId("cards"), [
    ["Newest durable", ...(unlisted ? ["not known", ""] : point(newest && { step: newest.step, age_ms: Math.max(0, Date.now() - newest.taken_unix_ms) }))],
    ["Lost checkpoints", ...(lost ? [String(lost), "", "fault"] : [unlisted ? "not known" : "none", ""])],
    lastRecovery(runtime),
  ].map(card));
}

function describe(e) {
  if (e.kind === "failure") return `${e.detail}; ${span(e.took_ms)} lost`;
  if (e.kind !== "restore") return [e.kind === "skipped" ? `step ${e.step}` : e.id && `checkpoint ${e.id}`, !e.detail.includes(e.node) && e.node, e.detail].filter(Boolean).join(": ");
  const sources = Object.entries(e.tiers ?? {}).filter(([, bytes]) => bytes).map(([tier, bytes]) => `${size(bytes)} from ${tier}`);
  return [`step ${e.step} in ${span(e.took_ms)}`, ...sources, e.detail].filter(Boolean).join(", ");
}

function showEvents({ epoch, incidents, now = Date.now() }) {
  patch(byId("events"), incidents.toReversed().map((e) => html("tr", { "data-key": `${epoch}:${e.kind}:${e.serial}` },
    html("td", { class: "quiet" }, (day(e.unix_ms) === day(now) ? "" : `${day(e.unix_ms)}, `) + clock(e.unix_ms)),
    html("td", { class: `kind ${e.outcome ? "pause" : isFault(e.kind) ? "fault" : TONES[e.kind] ?? "pause"}` }, e.kind),
    html("td", {}, ...prose([describe(e), e.outcome].filter(Boolean).join("; "))))));
}

function showCharts() {
  if (!shown?.summary) return;
  const view = shown, rows = attempts(view).slice(-Number(byId("window").value));
  const saved = rows.map((r) => r.event).filter((e) => e.kind === "saved");
  timeline(byId("timeline"), rows, view);
  bars(byId("pauses"), view, saved, (e) => e.pause_us / 1000, "pause");
  bars(byId("saves"), view, saved, (e) => e.took_ms, "saved");
  bars(byId("drains"), view, view.events.filter((e) => e.kind === "durable" && e.took_ms && e.unix_ms >= (rows[0]?.called ?? 0)), (e) => e.took_ms, "durable");
}

function showLive(view) {
  main.hidden = false;
  main.classList.remove("stored");
  showRuntime(view.runtime);
  write("job", (job = view.job));
  patch(byId("told"), view.summary.problems.includes(view.summary.told) ? [] : prose(view.summary.told));
  showKept(view.kept, view.kept.length ? "" : "There are none.");
  write("handover", view.summary.handover && `The job is moving ${view.summary.handover}.`);
  const { running, state, nodes, nodes_up, spares, skips } = view.summary;
  const counts = `${view.totals?.saved ?? 0} saved, ${skips.reduce((sum, skip) => sum + skip.count, 0)} skipped`;
  const restoring = view.run?.restoring;
  const doing = restoring ? `, restoring step ${restoring.step} (${Math.floor((100 * restoring.bytes_done) / (restoring.bytes || 1))}%)` : "";
  const ranks = running ? `${view.run.connected} of ${view.run.size} ranks${doing}` : `no run (${state})`;
  write("where", `${ranks} · ${nodes_up} of ${nodes} nodes up${running ? ` · ${count(spares, "spare")}` : ""} · ${counts} · epoch ${view.epoch} · leader ${view.leader} · ${clock(view.now)}`);
  for (const part of [showCards, showMap, showEvents, showCharts]) part(view);
}

// showStored shows what the store alone can tell, while no leader answers.
function showStored(view) {
  main.hidden = false;
  main.classList.add("stored");
  showRuntime(view.runtime);
  write("job", (job = view.job || job));
  for (const id of ["told", "handover"]) write(id, "");
  write("where", `no agent answers · ${clock(received)}`);
  showKept(view.kept, view.unlisted ? `Not known: ${view.unlisted}` : "from the store alone; the nodes' disks may hold newer ones");
  showStoredCards(view);
  showEvents(view);
}

async function refresh() {
  try {
    const reply = await fetch("view.json", { headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, signal: AbortSignal.timeout(GIVE_UP_MS) });
    if (reply.ok || reply.status === 503) {
      [shown, received, trouble] = [await reply.json(), Date.now(), undefined];
      (reply.ok ? showLive : showStored)(shown);
    } else {
      trouble = { text: await reply.text() };
    }
  } catch (error) {
    trouble = { text: "The server does not answer. Check `kedge dashboard` and the tunnel.", detail: error.message };
  }
  showVerdict();
  setTimeout(refresh, REFRESH_MS);
}

byId("window").addEventListener("change", showCharts);
addEventListener("resize", showCharts);
onSearch(() => showMap(shown));
setInterval(showVerdict, 1000);
refresh();
