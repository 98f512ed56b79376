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

/** A cell is text, a node, or a list of either. Each carries its heading, for screens too narrow for a table. */
export function table(headings, rows, whenEmpty) {
  const label = (column) => (typeof headings[column] === "string" ? { "data-heading": headings[column] } : {});
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell, column) => html(tag, label(column), ...[cell].flat())));
  if (rows.length === 0) return note(whenEmpty);
  return html("table", {}, html("thead", {}, row("th", headings)), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
}

/** A table of things, with a function for each heading that makes a thing's cell. */
export function tableOf(things, columns, whenEmpty) {
  const rows = things.map((thing) => Object.values(columns).map((cell) => cell(thing)));
  return table(Object.keys(columns), rows, whenEmpty);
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
