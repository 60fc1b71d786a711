import { byId, clock, count, day, html, patch, size, write } from "./dom.js";

const TONES = { lost: "fault", durable: "durable", saved: "saved" };

// showKept shows what `kedge list` does, newest first. remark says where that is from, or why it is not known.
export function showKept(kept, remark) {
  const lost = kept.filter((k) => k.state === "lost").length, pins = kept.filter((k) => k.pinned).length;
  const counts = kept.length ? [count(kept.length, "checkpoint"), pins && `${pins} pinned`, lost && `${lost} lost`] : [];
  write("source", [...counts, remark].filter(Boolean).join(" · "));
  const heads = ["ID", "Step", "State", "Taken", "Size", "Kept for", "Notes"].map((head) => html("th", {}, head));
  const row = (k) => html("tr", { "data-key": k.id, ...(k.pinned && { class: "pinned" }) },
    html("td", { class: "quiet" }, String(k.id)),
    html("td", {}, [k.step ?? "-", k.name && `(${k.name})`].filter((part) => part !== "").join(" ")),
    html("td", { class: `kind ${k.passed_over && k.state !== "lost" ? "pause" : TONES[k.state]}` }, k.state),
    html("td", {}, k.taken_unix_ms ? `${day(k.taken_unix_ms)}, ${clock(k.taken_unix_ms)}` : "-"),
    html("td", {}, k.bytes ? size(k.bytes) : "-"),
    html("td", { class: "why" }, k.kept_for),
    html("td", {}, k.notes));
  patch(byId("kept"), kept.length ? [html("tr", { "data-key": "head" }, ...heads), ...kept.toReversed().map(row)] : []);
}
