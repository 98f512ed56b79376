// One key's last ten minutes: the chosen task's results for it, and its readings.

import * as api from "./api.js";
import { chartOfLines } from "./chart.js";
import { html, note, toned } from "./dom.js";
import { number, timestamp } from "./format.js";
import { keyParts } from "./top.js";

const SPAN_SECONDS = 600;
/** A task with long slides would have hardly a point in ten minutes. */
const LEAST_RESULTS = 12;
const MOST_LINES = 8;
const UNITS_A_SECOND = { s: 1, ms: 1e3, us: 1e6, ns: 1e9 };

const isNumeric = (type) => /^(BIGINT|DECIMAL|DOUBLE)/.test(type);

/** A chart for each column. Rows are {second, name, values, tone}, and those of one name make a line. */
function charts(columns, rows, from, until) {
  const byName = Map.groupBy(rows.toSorted((one, other) => one.second - other.second), (row) => row.name);
  const names = [...byName.keys()].toSorted((one, other) => one.localeCompare(other, "en", { numeric: true }));
  const lineOf = (column) => (name) => ({
    name,
    points: withGaps(byName.get(name).map(({ second, values, tone }) => ({ second, value: values[column], tone }))),
  });
  const more = names.length > MOST_LINES ? [note(`${MOST_LINES} of ${number(names.length)} lines. Give more of the key to see others.`)] : [];
  return [...columns.map((column) => chartOfLines(column, names.slice(0, MOST_LINES).map(lineOf(column)), from, until)), ...more];
}

/** A line must not bridge a silence that is far longer than its usual step. */
function withGaps(points) {
  const steps = points.slice(1).map((point, index) => point.second - points[index].second);
  const usual = steps.toSorted((one, other) => one - other)[steps.length >> 1];
  return points.flatMap((point, index) => (steps[index - 1] > Math.max(5, 5 * usual) ? [{ second: point.second, value: null }, point] : [point]));
}

async function ofResults(task, shape, key) {
  const from = task.newest - Math.max(SPAN_SECONDS, LEAST_RESULTS * shape.slide_seconds);
  const results = await api.results(task.name, from + 1, task.newest, key.map((part) => ["key", part]));
  const keyColumns = shape.key.map((part) => part.column);
  const rest = shape.key.slice(key.length).filter((part) => part.column !== null);
  const rows = results.flatMap(({ window_end: second, quality, rows: own }) =>
    own.map((row) => ({
      second,
      name: rest.map((part) => `${part.name} ${row[part.column]}`).join(", "),
      values: Object.fromEntries(shape.columns.map((column, index) => [column, row[index]])),
      tone: quality.level !== "exact" || quality.gap || quality.doubts ? "warn" : null,
    })),
  );
  if (rows.length === 0) return [note("No result in this time has a row for this key.")];
  const columns = shape.columns.filter((_, index) => isNumeric(shape.types[index]) && !keyColumns.includes(index));
  const marked = rows.some((row) => row.tone) ? [note("A dot marks a result that is approximate, has a gap or is in doubt.")] : [];
  return [...charts(columns, rows, from, task.newest), ...marked];
}

async function ofReadings(name, stream, now, key) {
  const from = Math.floor(now) - SPAN_SECONDS;
  const { lines, start, gap, doubts } = await api.readings(name, from, key.map((part) => ["key", part]));
  const rest = stream.key.slice(key.length);
  const rows = lines.map((values) => ({
    second: Number(values[stream.time]) / UNITS_A_SECOND[stream.time_unit],
    name: rest.map((column) => `${column} ${values[column]}`).join(", "),
    values,
  }));
  const isValue = (column) => isNumeric(stream.columns[column]) && !stream.key.includes(column) && column !== stream.sequence;
  const warnings = [
    start > from && `Readings before ${timestamp(start)} are no longer retained.`,
    gap && `Some readings from ${timestamp(gap[0])} to ${timestamp(gap[1])} were lost.`,
    doubts && "Some of these seconds are in doubt, and may lack readings.",
  ];
  return [
    ...(rows.length === 0 ? [] : charts(Object.keys(stream.columns).filter(isValue), rows, from, now)),
    note(`${number(rows.length)} readings in the last ten minutes.`),
    ...warnings.filter(Boolean).map((text) => note(toned("warn", text))),
  ];
}

const panel = async (title, drawing) => html("div", {}, html("h3", {}, title), ...(await drawing.catch((failure) => [note(failure.message)])));

export async function drawLookUp(task, choice, known, status) {
  if (!choice.get("key")) return [];
  const key = keyParts(choice.get("key")).map(([, part]) => part);
  const shape = await api.shapeOf(task.name);
  const manifest = known.tasks[task.name] ? known : await api.manifest();
  // A task that is grouped by feeder has keys that mean nothing to its stream.
  const hasKey = (name) => key.every((_, index) => manifest.streams?.[name]?.key[index] === shape.key[index]?.name && shape.key[index]);
  const streams = status.streams.filter(({ name, now }) => now !== null && hasKey(name) && task.inputs.some((input) => input.name === name));
  return Promise.all([
    panel(`Results of ${task.name}`, task.newest === null ? Promise.resolve([note("No result yet.")]) : ofResults(task, shape, key)),
    ...streams.map(({ name, now }) => panel(`Saved in ${name}`, ofReadings(name, manifest.streams[name], now, key))),
  ]);
}
