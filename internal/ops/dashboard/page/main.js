import { attempts, bars, timeline } from "./charts.js";
import { byId, clock, html, size, span } from "./dom.js";

const REFRESH_MS = 2000, MOST_SUSPECTS = 5, MOST_EVENTS = 8, SMALL_MAP = 24, LARGE_MAP = 256;
const TONES = {
  "node-down": "fault", lost: "fault", damage: "fault", "restore-failed": "fault", skipped: "skipped",
  restore: "restore", rollback: "restore", reset: "restore", halt: "restore", "node-up": "saved", run: "durable", epoch: "durable",
};
const main = document.querySelector("main");
let view;

function showLevel(level, problems) {
  byId("level").textContent = level;
  byId("level").className = `badge ${level}`;
  byId("problems").className = level;
  byId("problems").replaceChildren(...problems.map((p) => html("li", {}, p)));
  document.title = `${level}: Kedge ${view?.job ?? ""}`;
}

function showCards({ summary: s, drain, totals }) {
  const risk = (r) => (r.back_to ? [`${span(r.work_ms)} lost`, `back to step ${r.back_to.step}`] : r.text.split(": "));
  const point = (p) => (p ? [`step ${p.step}`, `taken ${span(p.age_ms)} ago`] : ["none", ""]);
  const draining = drain?.id
    ? [`${Math.floor((100 * drain.bytes_done) / (drain.bytes || 1))}%`, `of ${size(drain.bytes)}` + (s.drain_left_ms ? `, ${span(s.drain_left_ms)} left` : drain.bytes_done ? ", finishing" : "")]
    : ["idle", ""];
  const skips = s.skips.reduce((sum, skip) => sum + skip.count, 0);
  byId("cards").replaceChildren(...[
    ["If a rack dies now", ...risk(s.if_a_domain_dies)],
    ["If every node dies", ...risk(s.if_all_nodes_die)],
    ["Newest saved", ...point(s.newest_saved)],
    ["Newest durable", ...point(s.newest_durable)],
    ["Drain", ...draining],
    ["Runtime lost", `${(100 * s.runtime_lost).toFixed(2)}%`, `${totals?.saved ?? 0} saved, ${skips} skipped`],
  ].map(([title, value, note]) =>
    html("div", { class: "panel" }, html("span", { class: "quiet" }, title), html("strong", {}, value), html("span", { class: "quiet" }, note))));
}

function showMap({ domains, leader, summary: { suspects } }) {
  const why = new Map(suspects.map((s) => [s.name, s.why]));
  const cell = (n) => {
    const state = !n.up ? "down" : why.has(n.name) ? "suspect" : n.ranks ? "busy" : "idle";
    const notes = [n.name, n.up ? "up" : "down", n.name === leader && "leader", n.ranks && `ranks ${n.ranks}`, why.get(n.name)];
    return html("div", { class: `node ${state}${n.voter && n.up ? " voter" : ""}`, title: notes.filter(Boolean).join(", ") });
  };
  const count = domains.reduce((sum, d) => sum + d.nodes.length, 0);
  byId("map").className = count > LARGE_MAP ? "large" : count > SMALL_MAP ? "medium" : "";
  byId("map").replaceChildren(...domains.map((d) => html("div", { class: "rack" }, d.name, html("div", { class: "nodes" }, ...d.nodes.map(cell)))));
  const listed = suspects.slice(0, MOST_SUSPECTS);
  if (suspects.length > listed.length) listed.push({ name: "and", why: `${suspects.length - listed.length} more, marked above` });
  byId("suspects").replaceChildren(...listed.flatMap((s) => [html("dt", {}, s.name), html("dd", {}, s.why)]));
}

function describe(e) {
  if (e.kind !== "restore") return (e.kind === "skipped" ? `step ${e.step}: ` : "") + e.detail;
  const sources = Object.entries(e.tiers ?? {}).filter(([, bytes]) => bytes).map(([tier, bytes]) => `${size(bytes)} from ${tier}`);
  return [`step ${e.step} in ${span(e.took_ms)}`, ...sources, e.detail].filter(Boolean).join(", ");
}

function showEvents({ events }) {
  byId("events").replaceChildren(...events.filter((e) => e.kind in TONES).slice(-MOST_EVENTS).reverse().map((e) =>
    html("tr", {}, html("td", { class: "quiet" }, clock(e.unix_ms)), html("td", { class: `kind ${TONES[e.kind]}` }, e.kind), html("td", {}, describe(e)))));
}

function showCharts() {
  if (!view) return;
  const rows = attempts(view.events).slice(-Number(byId("window").value));
  const saved = rows.map((r) => r.event).filter((e) => e.kind === "saved");
  timeline(byId("timeline"), rows, view);
  bars(byId("pauses"), saved, (e) => e.pause_us / 1000, "pause");
  bars(byId("saves"), saved, (e) => e.took_ms, "saved");
  bars(byId("drains"), view.events.filter((e) => e.kind === "durable" && e.unix_ms >= (rows[0]?.called ?? 0)), (e) => e.took_ms, "durable");
}

function show() {
  main.hidden = false;
  byId("job").textContent = view.job;
  const ranks = view.summary.running ? `${view.run.connected} of ${view.run.size} ranks` : "no run";
  byId("where").textContent = `${ranks} · ${view.summary.nodes_up} nodes up · epoch ${view.epoch} · leader ${view.leader} · ${clock(view.now)}`;
  showLevel(view.summary.level, view.summary.problems);
  for (const part of [showCards, showMap, showEvents, showCharts]) part(view);
}

async function refresh() {
  try {
    const reply = await fetch("view.json", { headers: { Authorization: `Bearer ${location.hash.slice(1)}` } });
    if (!reply.ok) throw new Error(await reply.text());
    view = await reply.json();
    show();
    main.classList.remove("stale");
  } catch (error) {
    // What is on the page is now old, and must not pass for good news.
    main.classList.add("stale");
    showLevel("unknown", [error.message]);
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("window").addEventListener("change", showCharts);
addEventListener("resize", showCharts);
refresh();
