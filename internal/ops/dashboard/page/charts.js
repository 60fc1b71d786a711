import { clock, html, patch, span, svg } from "./dom.js";

const LEFT = 76, RIGHT = 12, BOTTOM = 20;
export const isFault = (kind) => /down|died|lost|fail|missed|blow-up/.test(kind);

const tip = (text) => svg("title", {}, text);
const label = (x, y, anchor, text, tone = "") => svg("text", { x, y, "text-anchor": anchor, class: tone }, text);
// The charts are of events, which do not outlast the agents.
const nothing = (into, { job }) => patch(into, [html("p", { class: "quiet" }, job ? "None since these agents started." : "None yet.")]);

// attempts returns a row for each checkpoint call, with its drain if it had one, and what has become of it.
// One that is saved through the store is drained first.
export function attempts({ events, fates }) {
  const firstOf = (kind) => new Map(events.filter((e) => e.kind === kind).map((e) => [e.id, e.unix_ms]).reverse());
  const drains = firstOf("drain"), durables = firstOf("durable");
  return events.filter((e) => e.kind === "saved" || e.kind === "skipped")
    .map((e) => ({ event: e, called: e.unix_ms - e.took_ms, drain: drains.get(e.id), durable: durables.get(e.id), fate: fates[e.id] }));
}

function timeAxis(from, to, x, top, bottom, most) {
  const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 10800, 43200, 86400, 604800].map((s) => s * 1000);
  const step = steps.find((s) => (to - from) / s <= most) ?? to - from, marks = [];
  for (let t = Math.ceil(from / step) * step; t < to; t += step) {
    const text = step < 864e5 ? clock(t) : new Date(t).toLocaleDateString();
    marks.push(svg("line", { x1: x(t), x2: x(t), y1: top, y2: bottom }));
    if (x(to) - x(t) > 16) marks.push(label(x(t), bottom + 15, "middle", text));
  }
  return marks;
}

export function timeline(into, rows, view) {
  if (!rows.length) return nothing(into, view);
  const width = into.clientWidth, top = 20, bottom = 270;
  const from = rows[0].called, last = view.summary.running || view.drain?.id ? view.now : view.events.at(-1).unix_ms;
  const to = Math.max(last, from + 1000), x = (t) => LEFT + (Math.max(0, t - from) / (to - from)) * (width - LEFT - RIGHT);
  const pitch = Math.min(16, (bottom - top) / rows.length), thick = Math.max(1.5, pitch - 1.5);
  const marks = timeAxis(from, to, x, top, bottom, width / 110);
  const bar = (start, end, y, height, tone, text) =>
    svg("rect", { x: x(start), y, width: Math.max(tone === "saved" || tone === "skipped" ? thick : 3, x(end) - x(start)), height, rx: 1.5, class: tone }, tip(text));

  let labelled = -Infinity;
  for (const e of view.incidents.filter((e) => e.unix_ms >= from && e.kind !== "failure")) {
    const at = x(e.unix_ms), fault = isFault(e.kind) && !e.outcome;
    if (!fault && e.kind !== "restore") continue;
    const text = fault ? e.kind.replace("-", " ") : `restore of step ${e.step}, ${span(e.took_ms)}`;
    if (fault) marks.push(bar(e.unix_ms, e.unix_ms, top - 4, bottom - top + 4, "fault", `${text}: ${e.detail}`));
    else marks.push(bar(e.unix_ms - e.took_ms, e.unix_ms, top - 4, bottom - top + 4, "restore", text));
    // A failure is labelled to its left and a restore to its right, as one follows the other closely.
    const room = text.length * 6.5, start = fault ? at - room : at;
    if (start > labelled && start + room < width) {
      marks.push(label(at, 11, fault ? "end" : "start", text, fault ? "fault" : "restore"));
      labelled = start + room;
    }
  }

  rows.forEach(({ event, called, drain, durable, fate = "deleted" }, i) => {
    const y = top + i * pitch, middle = y + thick / 2, name = `step ${event.step}`;
    if (i % Math.ceil(28 / pitch) === 0) marks.push(label(LEFT - 6, middle + 4, "end", name));
    if (event.kind === "skipped") return marks.push(bar(called, event.unix_ms, y, thick, "skipped", `${name} skipped: ${event.detail}`));
    const drained = durable ?? (view.drain?.id === event.id ? view.now : undefined);
    const stands = fate === "saved" || fate === "durable", since = stands ? "" : `, and ${fate} since`;
    const tone = (own) => (stands ? own : fate === "lost" ? "fault" : "gone");
    if (drain && drained) {
      marks.push(svg("line", { x1: x(event.unix_ms), x2: x(drain), y1: middle, y2: middle, class: `${tone("drain")} wait` }));
      marks.push(bar(drain, drained, y, thick, tone("drain"), `${name}: draining for ${span(drained - drain)}`));
    }
    marks.push(bar(called, event.unix_ms, y, thick, tone("saved"), `${name}: saved as ${event.id} in ${span(event.took_ms)}${since}`));
    if (!durable) return;
    const [mark, flaw] = fate === "saved" ? ["fault", ", but the store has lost a file of it"] : [tone("durable"), since];
    marks.push(svg("circle", { cx: x(durable), cy: middle, r: 4.5, class: mark }, tip(`${name}: durable ${span(durable - called)} after its call${flaw}`)));
  });
  patch(into, [svg("svg", { width, height: bottom + BOTTOM, role: "img", "aria-label": "Timeline of checkpoints" }, ...marks)]);
}

// bars plots a time in milliseconds for each event.
export function bars(into, view, events, value, tone) {
  if (!events.length) return nothing(into, view);
  const width = into.clientWidth, left = 58, top = 8, bottom = 104;
  const highest = Math.max(...events.map(value), 0.001), base = highest < 1e5 ? 1 : 6e4;
  const unit = base * 10 ** Math.floor(Math.log10(highest / base));
  const limit = unit * [1, 2, 3, 4, 6, 8, 10, 20].find((m) => m * unit >= highest);
  const y = (v) => bottom - (v / limit) * (bottom - top), pitch = (width - left) / events.length, thick = Math.min(28, pitch * 0.72);
  const grid = [0, limit / 2, limit].flatMap((v) => [svg("line", { x1: left, x2: width, y1: y(v), y2: y(v) }), label(left - 6, y(v) + 4, "end", v ? span(v) : "0")]);
  const columns = events.map((e, i) => svg("rect",
    { x: left + i * pitch + (pitch - thick) / 2, y: y(value(e)), width: thick, height: bottom - y(value(e)), class: tone },
    tip(`step ${e.step}: ${span(value(e))}`)));
  const ends = [label(left, bottom + 15, "start", `step ${events[0].step}`), label(width, bottom + 15, "end", `step ${events.at(-1).step}`)];
  patch(into, [svg("svg", { width, height: bottom + BOTTOM, role: "img", "aria-label": `Highest: ${span(highest)}` }, ...grid, ...columns, ...ends)]);
}
