// A one-off query: its form, its results, and its errors at their position.

import * as api from "./api.js";
import { html, note, show, table, toned } from "./dom.js";
import { number, time } from "./format.js";
import { labelOf } from "./top.js";

const MOST_ROWS = 200;
const POSITION = /line (\d+), column (\d+): /;

const form = document.getElementById("query");
const { sql, from, until } = form.elements;
let running;

/** The fields hold local time, with no zone. */
const secondsOf = (field) => Math.floor(new Date(field.value).getTime() / 1000);

function setSeconds(field, seconds) {
  field.value = new Date((seconds - new Date(seconds * 1000).getTimezoneOffset() * 60) * 1000).toISOString().slice(0, 19);
}

/** Puts the cursor where the node says the mistake is, and shows that line with a mark under it. */
function pointAt(text, failure) {
  const [, line, column] = POSITION.exec(failure.message) ?? [];
  const lines = text.split("\n");
  const complaint = html("p", { class: "bad", role: "alert" }, failure.message);
  if (!line || line > lines.length) return [complaint];
  const before = lines[line - 1].slice(0, column - 1);
  const start = lines.slice(0, line - 1).reduce((sum, earlier) => sum + earlier.length + 1, before.length);
  const word = /^(\w+|.?)/.exec(text.slice(start))[0];
  if (sql.value === text) {
    sql.focus();
    sql.setSelectionRange(start, start + word.length);
  }
  return [complaint, html("pre", {}, before, html("mark", {}, word || " "), lines[line - 1].slice(before.length + word.length))];
}

function resultsTable(results) {
  if (results.length === 0) return [note("No window of this query ends in that time.")];
  const text = (value) => (value === null ? html("i", { class: "faint" }, "null") : String(value));
  const { columns } = results[0];
  const globals = Object.keys(results[0].globals).filter((name) => !columns.includes(name));
  const rows = results.flatMap((result) => result.rows.map((row) => ({ result, row })));
  const cells = ({ result, row }) => [time(result.window_end * 1000), ...[...row, ...globals.map((name) => result.globals[name])].map(text)];
  const labels = [...new Set(results.map(({ quality }) => labelOf(quality)))];
  return [
    table(["window_end", ...columns, ...globals], rows.slice(0, MOST_ROWS).map(cells), "The results have no rows."),
    note(`${number(Math.min(rows.length, MOST_ROWS))} of ${number(rows.length)} rows from ${number(results.length)} ${results.length === 1 ? "result" : "results"}, ${labels.join("; ")}`),
  ];
}

async function run() {
  running?.abort();
  const mine = (running = new AbortController());
  const text = sql.value;
  show("answer", note(toned("faint", "Running…")));
  const nodes = await api
    .query({ sql: text, from: secondsOf(from), until: secondsOf(until) }, mine.signal)
    .then(resultsTable, (failure) => pointAt(text, failure));
  if (!mine.signal.aborted) show("answer", ...nodes);
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  run();
});

/** Takes a way to get the SQL to start from, and the newest second that is sure to have closed. */
export function offerQuery(current) {
  const fillTimes = () => {
    const { newest } = current();
    if (newest !== undefined) [from, until].forEach((field) => setSeconds(field, newest));
  };
  sql.addEventListener("focus", () => from.value || until.value || fillTimes());
  document.getElementById("try").addEventListener("click", () => {
    sql.value = current().sql ?? "";
    fillTimes();
    sql.focus();
  });
}
