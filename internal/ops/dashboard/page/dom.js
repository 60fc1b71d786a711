// Names come from the job, so they reach the page only as text nodes and attribute values.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const byId = (id) => document.getElementById(id);

export const clock = (ms) => new Date(ms).toLocaleTimeString([], { hourCycle: "h23" });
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
