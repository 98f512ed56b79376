// Figures as text. None is rounded without a sign of it, and no bound is rounded to look better than it is.

const IN_FULL = new Intl.NumberFormat("en", { maximumFractionDigits: 100 });
const SIX_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 6 });

/** Takes a number, or the text of one that has too many digits to be a number. */
export const number = (value) => IN_FULL.format(value);

export function brief(value) {
  return number(value).length <= 12 || SIX_DIGITS.format(value) === number(value) ? number(value) : `≈${SIX_DIGITS.format(value)}`;
}

export const bound = (value) => value.toLocaleString("en", { maximumSignificantDigits: 2, roundingMode: "ceil" });

export const seconds = (ms) => `${(Math.ceil(ms / 10) / 100).toFixed(2)} s`;

/** Only all is 100%. */
export const percent = (part, all) => `${Math.floor((part * 100_000) / all) / 1000}%`;

export const words = (name) => name.replaceAll("_", " ");

/** Counts by name, such as "3 late, 1 invalid". */
export const listed = (counts) => Object.entries(counts).map(([what, count]) => `${number(count)} ${words(what)}`).join(", ");

/** In the reader's zone, with the date unless it is today's. */
export function time(ms, dated = false) {
  const moment = new Date(ms);
  const today = moment.toDateString() === new Date().toDateString();
  return moment.toLocaleString("en-GB", { timeStyle: "medium", ...((dated || !today) && { dateStyle: "medium" }) });
}

export function span(fromMs, untilMs) {
  const dated = new Date(fromMs).toDateString() !== new Date(untilMs).toDateString();
  return time(fromMs) === time(untilMs) ? time(fromMs) : `${time(fromMs, dated)} to ${time(untilMs, dated)}`;
}

/** A node writes the times in a cause in UTC. */
export const withLocalTimes = (cause) => cause.replaceAll(/(?<= at )\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/g, (utc) => time(Date.parse(utc)));

/** A TIMESTAMP value, which is in epoch seconds. */
export function timestamp(value) {
  const ms = Math.round(value * 1000);
  if (Number.isNaN(new Date(ms).getTime())) return String(value);
  const fraction = new Date(ms).getMilliseconds();
  return time(ms) + (fraction === 0 ? "" : `.${String(fraction).padStart(3, "0")}`);
}
