// The chosen task's first rows. The node picks them, so the page stays light however many there are.

import * as api from "./api.js";
import { html, note, number, show, table, time } from "./dom.js";

const ROWS = 12;

const cell = (value) => (typeof value === "number" && !Number.isInteger(value) ? number(value) : String(value));

export async function showTop(task, choice) {
  if (task.newest === null) return show("top", note("No result yet."));
  const order = choice.get("order") ?? "desc";
  const result = await api.top(task.name, { limit: ROWS, order, ...(choice.has("by") && { by: choice.get("by") }) });
  const by = choice.get("by") ?? result.columns.at(-1);
  const headings = result.columns.map((column) => {
    const next = new URLSearchParams({ task: task.name, by: column, order: column === by && order === "desc" ? "asc" : "desc" });
    return html("a", { href: `#${next}` }, column === by ? `${column} ${order === "asc" ? "↑" : "↓"}` : column);
  });
  return show(
    "top",
    table(headings, result.rows.map((row) => row.map(cell)), "The window has no rows."),
    note(`${result.rows.length} of ${result.row_count.toLocaleString("en")} rows at ${time(result.window_end * 1000)}, ${result.quality.level}`),
  );
}
