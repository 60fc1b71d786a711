// Names come from the job, so they reach the page only as text nodes and attribute values.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const byId = (id) => document.getElementById(id);

// patch makes into's children look like fresh, and keeps the nodes that it can, because
// a selection, a scroll position and a tooltip all end with their node. Items of a list
// that shifts need a data-key.
export function patch(into, fresh) {
  const keyOf = (node, i) => `${node.nodeName} ${node.dataset?.key ?? i}`;
  const wanted = new Set(fresh.map(keyOf)), old = new Map();
  [...into.childNodes].forEach((node, i) => (wanted.has(keyOf(node, i)) && !old.has(keyOf(node, i)) ? old.set(keyOf(node, i), node) : node.remove()));
  let next = into.firstChild;
  fresh.forEach((node, i) => {
    const kept = old.get(keyOf(node, i));
    old.delete(keyOf(node, i));
    if (!kept) return into.insertBefore(node, next);
    // A move ends a selection too, so the selected node stays and the others make way.
    if (kept !== next && getSelection().containsNode(kept, true)) while (into.childNodes[i] !== kept) into.append(into.childNodes[i]);
    else if (kept !== next) into.insertBefore(kept, next);
    update(kept, node);
    next = kept.nextSibling;
  });
}

// update leaves open what the user has opened.
function update(node, fresh) {
  if (node.isEqualNode(fresh)) return;
  if (node.nodeType === Node.TEXT_NODE) return retype(node, fresh.data);
  for (const name of node.getAttributeNames()) if (!fresh.hasAttribute(name) && name !== "open") node.removeAttribute(name);
  for (const { name, value } of fresh.attributes) node.setAttribute(name, value);
  patch(node, [...fresh.childNodes]);
}

// retype changes only the characters that differ, so a selection of the others stands.
function retype(node, text) {
  const before = node.data, most = Math.min(before.length, text.length);
  let head = 0, tail = 0;
  while (head < most && before[head] === text[head]) head++;
  while (head + tail < most && before.at(-1 - tail) === text.at(-1 - tail)) tail++;
  node.replaceData(head, before.length - head - tail, text.slice(head, text.length - tail));
}

// prose sets the commands in one of Kedge's messages as code. Other backticks may be part of a name, and stay.
export const prose = (text) => text.split(/`((?:kedge|chmod|scancel|scontrol)\b[^`]*)`/).flatMap((part, i) => (i % 2 ? [html("code", {}, part)] : part ? [new Text(part)] : []));

export const write = (id, text) => patch(byId(id), text ? [new Text(text)] : []);

export const clock = (ms) => new Date(ms).toLocaleTimeString([], { hourCycle: "h23" });
export const day = (ms) => new Date(ms).toLocaleDateString([], { month: "short", day: "numeric" });
export const count = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;
const rounded = (n) => Number(n.toPrecision(3));

export function span(ms) {
  if (ms < 1e3) return `${rounded(ms)} ms`;
  if (ms < 1e5) return `${rounded(ms / 1e3)} s`;
  return ms < 72e5 ? `${rounded(ms / 6e4)} min` : `${rounded(ms / 36e5)} h`;
}

export function size(bytes) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(bytes) / 3)));
  return `${rounded(bytes / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}
