// Lines over time.

import { html, svg } from "./dom.js";
import { brief, number, time } from "./format.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [640, 120, 84, 8, 18];

/**
 * Points are {second, value, tone}. A null value leaves a gap, a tone adds a mark, and a limit is a dashed line.
 * The caption has the newest value in full, which `write` turns into text.
 */
export function chart(title, points, from, until, options) {
  return chartOfLines(title, [{ name: "", points }], from, until, options);
}

/** The same for several lines, each {name, points}, which the caption tells apart by colour. */
export function chartOfLines(title, lines, from, until, { limit, write } = {}) {
  const known = lines.flatMap((line) => line.points).filter((point) => point.value !== null);
  const values = known.map((point) => Number(point.value)).concat(limit ?? []);
  const [low, high] = [Math.min, Math.max].map((pick) => values.reduce((one, other) => pick(one, other), values[0] ?? 0));
  const x = (second) => LEFT + ((second - from) / (until - from)) * (WIDTH - LEFT - 4);
  const y = (value) => TOP + (high === low ? 0.5 : (high - value) / (high - low)) * (HEIGHT - TOP - BOTTOM);
  const level = (value, kind) => svg("line", { class: kind, x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) });
  const label = (text, atX, atY, anchor) => svg("text", { x: atX, y: atY, "text-anchor": anchor }, text);
  const path = ({ points }, colour) => {
    const steps = points.map((point, index) => {
      const joined = index > 0 && points[index - 1].value !== null;
      return point.value === null ? "" : `${joined ? "L" : "M"}${x(point.second)} ${y(point.value)}h0`;
    });
    return svg("path", { class: `line-${colour}`, d: steps.join("") });
  };
  const caption = ({ name, points }, colour) => {
    const latest = points.at(-1)?.value ?? null;
    const value = html("b", {}, latest === null ? "none" : (write ?? number)(latest));
    return name ? [html("span", { class: `legend line-${colour}` }, `${name}: `, value), " "] : [value];
  };
  return html(
    "figure",
    {},
    html("figcaption", {}, `${title}: `, ...lines.flatMap(caption)),
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} over time` },
      ...[...new Set([low, high])].flatMap((value) => [level(value, "rule"), label((write ?? brief)(value), LEFT - 6, y(value) + 3, "end")]),
      ...(limit === undefined ? [] : [level(limit, "limit")]),
      label(time(from * 1000), LEFT, HEIGHT - 3, "start"),
      label(time(until * 1000), WIDTH, HEIGHT - 3, "end"),
      ...lines.map(path),
      ...known
        .filter((point) => point.tone)
        .map((point) => svg("circle", { class: point.tone, cx: x(point.second), cy: y(point.value), r: 2 })),
    ),
  );
}
