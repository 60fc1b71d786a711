import { byId, html, patch } from "./dom.js";

const SMALL_MAP = 24, LARGE_MAP = 256;

// search returns the nodes that the user looks for. A whole name hides the longer ones
// that contain it, or node1 could not be told from node10.
function search(nodes) {
  const text = byId("find").value.trim().toLowerCase();
  if (!text) return undefined;
  const by = (test) => nodes.filter((n) => test(n.name.toLowerCase()) || test(n.domain.toLowerCase()));
  const exact = by((name) => name === text);
  return new Set(exact.length ? exact : by((name) => name.includes(text)));
}

// showMap draws the nodes, and lists those that were searched for, and the suspects.
export function showMap({ domains, leader, summary: { suspects } }) {
  const why = new Map(suspects.map((s) => [s.name, s.why]));
  const racks = domains.map((d) => ({ name: d.name, nodes: d.nodes.map((n) => ({ ...n, domain: d.name })) }));
  const nodes = racks.flatMap((rack) => rack.nodes), found = search(nodes);
  const describe = (n) => [`in ${n.domain}`, n.up ? "up" : "down", n.name === leader && "leader", n.ranks && `ranks ${n.ranks}`, why.get(n.name)].filter(Boolean).join(", ");
  const cell = (n) => {
    const state = !n.up ? "down" : why.has(n.name) ? "suspect" : n.ranks ? "busy" : "idle";
    const classes = ["node", state, n.voter && n.up && "voter", found && (found.has(n) ? "found" : n.up && "other")];
    return html("div", { class: classes.filter(Boolean).join(" "), "data-key": n.name, title: `${n.name}, ${describe(n)}` });
  };
  byId("map").className = nodes.length > LARGE_MAP ? "large" : nodes.length > SMALL_MAP ? "medium" : "";
  patch(byId("map"), racks.map((rack) => html("div", { class: "rack", "data-key": rack.name }, rack.name, html("div", { class: "nodes" }, ...rack.nodes.map(cell)))));

  const item = (name, text) => html("li", { "data-key": name }, html("b", {}, name), " ", text);
  patch(byId("named"), found?.size === 0 ? [html("li", { class: "quiet" }, "No node or rack has that name.")] : [...(found ?? [])].map((n) => item(n.name, describe(n))));
  patch(byId("suspects"), suspects.map((s) => item(s.name, s.why)));
}

// onSearch calls redraw when the user types a name, or clicks a node to learn its name.
export function onSearch(redraw) {
  byId("find").addEventListener("input", redraw);
  byId("map").addEventListener("click", ({ target }) => {
    if (!target.matches(".node")) return;
    byId("find").value = byId("find").value === target.dataset.key ? "" : target.dataset.key;
    redraw();
  });
}
