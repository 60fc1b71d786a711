import { byId, count, html, patch, span, svg, write } from "./dom.js";

const percent = (share) => `${(100 * share).toFixed(2)}%`;

// strip draws parts side by side, each as wide as its share of their sum.
function strip(parts, label) {
  const total = parts.reduce((sum, part) => sum + part.ms, 0);
  let before = 0;
  return svg("svg", { role: "img", "aria-label": label }, ...parts.filter((part) => part.ms).map(({ account, text, ms }) => {
    const x = percent(before / total);
    before += ms;
    return svg("rect", { x, width: percent(ms / total), height: "100%", class: account }, svg("title", {}, `${text}: ${span(ms)}`));
  }));
}

// showRuntime shows where the whole job's time has gone.
export function showRuntime(r) {
  byId("runtime").hidden = !r;
  if (!r) return;
  const since = new Date(r.since_unix_ms).toLocaleString([], { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" });
  write("lost", percent(r.lost));
  write("of", `${span(r.lost_ms)} of ${span(r.ms)}, with ${count(r.failures, "failure")}`);
  const hours = r.node_hours.toLocaleString("en", r.node_hours < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
  write("held", r.node_hours ? `${percent(r.node_hours_lost)} of ${r.node_hours_estimated ? "at least " : ""}${hours} node-hours, with spares` : "");
  write("since", r.partial ? `counted only since ${since}` : `the whole job, since ${since}`);
  const parts = [{ account: "work", text: "useful work", ms: r.work_ms, share: r.ms && 1 - r.lost }, ...r.losses];
  patch(byId("strip"), [strip(parts, `${percent(r.lost)} of the runtime is lost`)]);
  const item = (account, text, ms, note) => html("div", { id: account },
    html("span", { class: "key" }, html("i", { class: account }), text), html("strong", {}, ms ? span(ms) : "none"), html("span", { class: "quiet" }, note));
  patch(byId("accounts"), [...parts.map((p) => item(p.account, p.text, p.ms, percent(p.share))), item("queue", "queued or stopped", r.queue_ms, "not counted")]);
  write("unseen", `Kedge cannot see ${r.unseen}. That counts as work.`);
}
