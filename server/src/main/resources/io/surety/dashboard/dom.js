// Builds the page's nodes. A string only ever becomes a text node, so no name or value is read as markup.

const SVG = "http://www.w3.org/2000/svg";

function fill(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);

export const toned = (tone, text) => html("span", { class: tone }, text);

export const note = (text) => html("p", { class: "faint" }, text);

/** A cell is text, a node, or a list of either. */
export function table(headings, rows, whenEmpty) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, ...[cell].flat())));
  if (rows.length === 0) return note(whenEmpty);
  return html("table", {}, html("thead", {}, row("th", headings)), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
}

/** Touches only what has changed, so that focus, a selection or a click under way survives the refresh. */
export function show(id, ...nodes) {
  const shown = document.getElementById(id);
  patch(shown, fill(shown.cloneNode(), {}, nodes));
}

function patch(shown, wanted) {
  if (shown.childNodes.length === wanted.childNodes.length && shown.cloneNode().isEqualNode(wanted.cloneNode())) {
    [...wanted.childNodes].forEach((child, index) => patch(shown.childNodes[index], child));
  } else {
    shown.replaceWith(wanted);
  }
}

export const number = (value) => Number(value).toLocaleString("en", { maximumSignificantDigits: 6 });

export const bound = (value) => value.toLocaleString("en", { maximumSignificantDigits: 2, roundingMode: "ceil" });

export const seconds = (ms) => `${(ms / 1000).toFixed(2)} s`;

export const time = (ms) => new Date(ms).toLocaleTimeString("en-GB");
