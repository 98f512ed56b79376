// The chosen task's first rows, or those of one key. The node picks them, so the page stays light however many there are.

import * as api from "./api.js";
import { html, note, table, toned } from "./dom.js";
import { brief, number, time, timestamp } from "./format.js";
import { choosing } from "./session.js";

const doubtText = ({ cause, source, from, to }) =>
  `; in doubt (${cause.replaceAll("_", " ")}${source ? `: ${source}` : ""}) from ${timestamp(from)} to ${timestamp(to)}`;

export function labelOf({ level, complete, gap, doubts = [] }) {
  const lacking = gap ? `; a restore gave up the readings from ${timestamp(gap[0])} to ${timestamp(gap[1])}` : "";
  return `${level}${complete ? "" : ", with some rows withheld"}${lacking}${doubts.map(doubtText).join("")}`;
}

const ROWS = 12;

let known = { task: null, types: {} };

/** The SQL type of a column or a global aggregate, once the task's rows have been fetched. */
export const typeOf = (task, name) => (known.task === task.id ? known.types[name] : undefined);

function cell(value, type) {
  if (value === null) return html("i", { class: "faint" }, "null");
  if (type === "TIMESTAMP") return timestamp(value);
  if (type === "DOUBLE") return html("span", { title: value }, brief(value));
  return typeof value === "number" ? number(value).replaceAll(",", "") : String(value);
}

/** A key of several columns is typed with commas between them, and a comma inside one as \, is. */
export const keyParts = (key) => key.split(/(?<!\\),/).map((part) => ["key", part.trim().replaceAll("\\,", ",")]);

export async function drawTop(task, choice) {
  if (task.newest === null) return [note("No result yet.")];
  const order = choice.get("order") ?? "desc";
  const key = choice.get("key");
  const ask = (sorting) => api.top(task.name, [...Object.entries({ limit: ROWS, order, ...sorting }), ...(key ? keyParts(key) : [])]);
  // The address may name a column of an earlier task of this name.
  const unsorted = (failure) => (failure.error === "bad_request" ? ask({}) : Promise.reject(failure));
  const result = await (choice.has("by") ? ask({ by: choice.get("by") }).catch(unsorted) : ask({}));
  known = { task: task.id, types: result.types };
  const by = result.columns.find((column) => column === choice.get("by")) ?? result.columns.at(-1);
  const headings = result.columns.map((column) => {
    const href = choosing({ task: task.name, by: column, order: column === by && order === "desc" ? "asc" : "desc" });
    return html("a", { href }, column === by ? `${column} ${order === "asc" ? "↑" : "↓"}` : column);
  });
  const rows = result.rows.map((row) => row.map((value, column) => cell(value, result.types[result.columns[column]])));
  const { complete } = result.quality;
  const stale = task.lag_seconds > 1 ? [note(toned("warn", `These rows are ${task.lag_seconds} s behind.`))] : [];
  return [
    ...stale,
    table(headings, rows, key ? `This result has no row for ${key}${complete ? "" : ", which may be withheld"}.` : "This result has no rows."),
    note(`${result.rows.length} of ${number(result.row_count)} rows${key ? ` for ${key}` : ""} at ${time(result.window_end * 1000)}, ${labelOf(result.quality)}`),
  ];
}
