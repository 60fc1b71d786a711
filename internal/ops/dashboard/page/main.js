import { attempts, bars, isFault, timeline } from "./charts.js";
import { byId, clock, count, html, patch, size, span, write } from "./dom.js";
import { onSearch, showMap } from "./map.js";
import { showRuntime } from "./runtime.js";

// The server answers within 8 s even if it finds no leader.
const REFRESH_MS = 2000, STALE_MS = 6000, GIVE_UP_MS = 12000;
const TONES = {
  damage: "fault", skipped: "skipped", restore: "restore", rollback: "restore", reset: "restore", halt: "restore",
  "node-up": "saved", "store-up": "saved", found: "saved", run: "durable", epoch: "durable",
};
const main = document.querySelector("main");
// view is the last status, received when it came, and outage why the last look brought none.
let view, received = Date.now(), outage;

// showVerdict runs by the clock, since a connection that hangs causes no event.
function showVerdict() {
  const age = Date.now() - received, stale = Boolean(outage) || age > STALE_MS;
  if (!view && !stale) return;
  const { level, state, problems } = outage ?? (stale ? { level: "unknown", problems: ["The last request has had no answer yet."] } : view.summary);
  const word = level !== "unknown" ? level : state || (view ? "stale" : level);
  write("level", word);
  byId("level").className = `badge ${level}`;
  byId("problems").className = level;
  const lines = stale && view ? [...problems, `The data below is stale: it is from ${clock(received)}, ${span(1000 * Math.floor(age / 1000))} ago.`] : problems;
  patch(byId("problems"), lines.map((p) => html("li", { "data-key": p.replace(/\d\S*/g, "") }, p)));
  main.classList.toggle("stale", stale);
  document.title = `${word}: Kedge ${view?.job ?? ""}`;
}

function showCards({ summary: s, drain }) {
  const risk = (r) => (r.back_to && !r.text.startsWith("unknown") ? [`${span(r.work_ms)} lost`, `back to step ${r.back_to.step}`] : r.text.split(": "));
  const point = (p) => (p ? [`step ${p.step}`, `taken ${span(p.age_ms)} ago`] : ["none", ""]);
  const draining = s.drain_stalled_ms ? ["stalled", `no byte has moved for ${span(s.drain_stalled_ms)}`, "warning"]
    : drain?.id ? [`${Math.floor((100 * drain.bytes_done) / (drain.bytes || 1))}%`, `of ${size(drain.bytes)}` + (s.drain_left_ms ? `, ${span(s.drain_left_ms)} left` : drain.bytes_done ? ", finishing" : "")]
    : ["idle", ""];
  patch(byId("cards"), [
    ["If a rack dies now", ...risk(s.if_a_domain_dies)],
    ["If every node dies", ...risk(s.if_all_nodes_die)],
    ["Newest saved", ...point(s.newest_saved)],
    ["Newest durable", ...point(s.newest_durable)],
    ["Drain", ...draining],
  ].map(([title, value, note, tone]) =>
    html("div", { class: "panel" }, html("span", { class: "quiet" }, title), html("strong", tone ? { class: tone } : {}, value), html("span", { class: "quiet" }, note))));
}

function describe(e) {
  if (e.kind === "failure") return `${e.detail}; ${span(e.took_ms)} lost`;
  if (e.kind !== "restore") return [e.kind === "skipped" ? `step ${e.step}` : e.id && `checkpoint ${e.id}`, !e.detail.includes(e.node) && e.node, e.detail].filter(Boolean).join(": ");
  const sources = Object.entries(e.tiers ?? {}).filter(([, bytes]) => bytes).map(([tier, bytes]) => `${size(bytes)} from ${tier}`);
  return [`step ${e.step} in ${span(e.took_ms)}`, ...sources, e.detail].filter(Boolean).join(", ");
}

function showEvents({ epoch, incidents, now = Date.now() }) {
  const day = (ms) => new Date(ms).toLocaleDateString([], { month: "short", day: "numeric" });
  patch(byId("events"), incidents.toReversed().map((e) => html("tr", { "data-key": `${epoch}:${e.kind}:${e.serial}` },
    html("td", { class: "quiet" }, (day(e.unix_ms) === day(now) ? "" : `${day(e.unix_ms)}, `) + clock(e.unix_ms)),
    html("td", { class: `kind ${isFault(e.kind) ? "fault" : TONES[e.kind] ?? "pause"}` }, e.kind),
    html("td", {}, describe(e)))));
}

function showCharts() {
  if (!view) return;
  const shown = byId("window").value, rows = shown === "kept" ? attempts(view).filter((r) => r.fate) : attempts(view).slice(-Number(shown));
  const saved = rows.map((r) => r.event).filter((e) => e.kind === "saved");
  timeline(byId("timeline"), rows, view);
  bars(byId("pauses"), saved, (e) => e.pause_us / 1000, "pause");
  bars(byId("saves"), saved, (e) => e.took_ms, "saved");
  bars(byId("drains"), view.events.filter((e) => e.kind === "durable" && e.took_ms && e.unix_ms >= (rows[0]?.called ?? 0)), (e) => e.took_ms, "durable");
}

function show() {
  main.hidden = false;
  main.classList.remove("stored");
  showRuntime(view.runtime);
  write("job", view.job);
  write("handover", view.summary.handover && `The job is moving ${view.summary.handover}.`);
  const { running, state, nodes, nodes_up, spares, skips } = view.summary;
  const counts = `${view.totals?.saved ?? 0} saved, ${skips.reduce((sum, skip) => sum + skip.count, 0)} skipped`;
  const ranks = running ? `${view.run.connected} of ${view.run.size} ranks` : `no run (${state})`;
  write("where", `${ranks} · ${nodes_up} of ${nodes} nodes up${running ? ` · ${count(spares, "spare")}` : ""} · ${counts} · epoch ${view.epoch} · leader ${view.leader} · ${clock(view.now)}`);
  for (const part of [showCards, showMap, showEvents, showCharts]) part(view);
}

// showStored shows what the store alone can tell, while no leader answers.
function showStored() {
  showRuntime(outage.runtime);
  if (view) return;
  main.hidden = !outage.incidents.length;
  main.classList.add("stored");
  showEvents(outage);
}

async function refresh() {
  try {
    const reply = await fetch("view.json", { headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, signal: AbortSignal.timeout(GIVE_UP_MS) });
    if (reply.ok) {
      [view, received, outage] = [await reply.json(), Date.now(), undefined];
      show();
    } else if (reply.status === 503) {
      outage = await reply.json();
      if (outage.runtime) showStored();
    } else {
      outage = { level: "unknown", problems: [await reply.text()] };
    }
  } catch (error) {
    outage = { level: "unknown", problems: [`The server does not answer: ${error.message}. Check \`kedge dashboard\` and the tunnel.`] };
  }
  showVerdict();
  setTimeout(refresh, REFRESH_MS);
}

byId("window").addEventListener("change", showCharts);
addEventListener("resize", showCharts);
onSearch(() => showMap(view));
setInterval(showVerdict, 1000);
refresh();
