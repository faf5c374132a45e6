import { brief, clock, html, svg } from "./dom.js";

const width = 360, height = 132, left = 32, top = 6, bottom = height - 18;
// Samples further apart than this are not joined: the cell was not heard in between.
const gapMs = 3500;
const leastSpanMs = 30_000;

// plot draws some fields of a cell's samples, with a mark at each ejection.
// Each of series is {field, label, tone}.
export function plot(title, unit, series, cell, now) {
  const samples = cell.samples ?? [];
  const from = Math.min(samples[0]?.at_ms ?? now, now - leastSpanMs);
  const ceiling = roundUp(Math.max(1, ...samples.flatMap((s) => series.map(({ field }) => s[field] ?? 0))));
  const x = (at) => left + ((width - left) * (at - from)) / (now - from);
  const y = (value) => bottom - ((bottom - top) * value) / ceiling;

  const rules = [0, ceiling / 2, ceiling].flatMap((value) => [
    svg("line", { class: "rule", x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 5, y: y(value) + 3, "text-anchor": "end" }, brief(value)),
  ]);
  const times = [[from, "start"], [(from + now) / 2, "middle"], [now, "end"]].map(([at, anchor]) =>
    svg("text", { x: x(at), y: height - 3, "text-anchor": anchor }, clock(at)));
  const marks = cell.ejections.map((e) => Date.parse(e.at)).filter((at) => at >= from && at <= now).map((at) =>
    svg("line", { class: "mark", x1: x(at), x2: x(at), y1: top, y2: bottom }));
  const lines = series.map(({ field, tone }) => svg("path", { class: `series ${tone}`, d: path(samples, field, x, y) }));
  const legend = series.map(({ field, label, tone }) => {
    const latest = cell.isFresh && now - samples.at(-1)?.at_ms < gapMs ? samples.at(-1)[field] : undefined;
    return html(`span.dot.${tone}`, `${label} `, html("b", latest === undefined ? "–" : brief(latest)));
  });
  return html("div.card.plot",
    html("div.row", html("h3", title), html("span.quiet", unit)),
    html("div.row.legend", legend),
    svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${title}, ${unit}` }, rules, times, marks, lines));
}

function path(samples, field, x, y) {
  const points = samples.filter((s) => s[field] !== undefined);
  return points.map((s, i) => {
    const at = `${x(s.at_ms).toFixed(1)} ${y(s[field]).toFixed(1)}`;
    return i > 0 && s.at_ms - points[i - 1].at_ms < gapMs ? `L${at}` : `M${at}h0`;
  }).join("");
}

function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 1.5, 2, 3, 4, 6, 8, 10].find((step) => step * decade >= value);
}
