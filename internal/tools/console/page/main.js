// Draws the state of the cell that the address names, once a second.
import { brief, clock, html, show, whole } from "./dom.js";
import { ejections } from "./ejection.js";
import { plot } from "./plot.js";

const seatCount = 3, slowLagMs = 500, pollMs = 1000;
const tones = { down: "bad", rebuilding: "warn" };
const withRole = (cell, role) => cell.nodes.filter((n) => n.role === role);

function verdictOn(cell) {
  if (cell.error) return { tone: "bad", word: "Unreachable" };
  if (cell.voting < 2) return { tone: "bad", word: "No majority" };
  if (cell.not_answering) return { tone: "bad", word: "Not answering" };
  if (cell.voting < seatCount) return { tone: "warn", word: "Two-way voting" };
  if (cell.alarms.length > 0 || cell.nodes.some((n) => tones[n.role])) return { tone: "warn", word: "Degraded" };
  return { tone: "good", word: "Healthy" };
}

function tab(cell, chosen) {
  const link = html(`a.dot.${verdictOn(cell).tone}`, cell.name);
  link.href = `#${cell.name}`;
  link.title = verdictOn(cell).word;
  if (cell === chosen) link.setAttribute("aria-current", "page");
  return link;
}

function verdict(cell) {
  const { tone, word } = verdictOn(cell);
  return html(`div.row.${tone}`, html("span.large", word),
    html("span", `${cell.voting} of ${seatCount} seats voting, ${withRole(cell, "standby").length} standing by`),
    html("span.quiet.push", `epoch ${whole(cell.epoch)} · round ${whole(cell.round)} · checkpoint ${whole(cell.checkpoint)}`));
}

function alarms(state, cell) {
  return [
    state.error && `The cluster cannot be heard: ${state.error}`, cell?.error, ...(cell?.alarms ?? []),
    cell?.trusted && `The copy of ${cell.trusted} is trusted on its own`,
    ...(cell?.unchecked ?? []).map((u) => `Rounds ${u.first_round} to ${u.last_round} rest on two seats alone`),
    cell?.unconfined && `Confinement that could not be applied: ${cell.unconfined.join(", ")}`,
  ].filter(Boolean).map((text) => html("p.alarm", text));
}

function seats(cell) {
  const actives = withRole(cell, "active").sort((a, b) => a.variant.localeCompare(b.variant));
  return Array.from({ length: seatCount }, (_, i) => {
    const n = actives[i];
    if (!n) return html("div.card.seat.bad", html("div.large", "Empty"), html("div.quiet", "waiting for a standby"));
    const lag = n.lag_ms ?? 0;
    return html(`div.card.seat.${lag < slowLagMs ? "good" : "warn"}`,
      html("div.row", html("span.large", n.variant), html("span", n.id), html("span.tag.push", `lag ${whole(lag)} ms`)),
      html("div.quiet", [n.machine, n.pid && `process ${n.pid}`, `incarnation ${n.incarnation}`].filter(Boolean).join(" · ")));
  });
}

function plots(cell, now) {
  const line = (field, label, tone) => ({ field, label, tone });
  return [
    plot("Throughput", "requests a second", [line("reads", "reads", "first"), line("writes", "writes", "second"), line("unvoted", "refused or unknown", "bad")], cell, now),
    plot("Latency", "ms, in the gateways", [line("read_p99_ms", "reads p99", "first"), line("write_p99_ms", "writes p99", "second"), line("median_ms", "median", "third")], cell, now),
    plot("Expiries", "a second", [line("expiries", "leases and sessions", "first")], cell, now),
  ];
}

function pool(cell) {
  const executors = cell.nodes.filter((n) => n.kind === "executor");
  return [...new Set(executors.map((n) => n.variant))].sort().map((variant) => html("div.card",
    html("div.row", html("h3", variant), standing(variant, cell)),
    members(executors.filter((n) => n.variant === variant && n.role !== "active"), cell)));
}

function standing(variant, cell) {
  if (variant === cell.quarantined) return html("span.tag.bad", "quarantined");
  const seated = withRole(cell, "active").map((n) => n.variant);
  return seated.length === seatCount && !seated.includes(variant) && html("span.tag.third", "in reserve");
}

const members = (nodes, cell) => (nodes.length > 0 ? nodes.map((n) => member(n, cell)) : html("div.member.quiet", "no standby"));

function member(n, cell) {
  const behind = cell.checkpoint - (n.checkpoint ?? 0);
  const role = n.role === "rebuilding" ? n.store ?? n.role : n.role;
  let note = "", bar = null;
  if (n.resync) {
    note = `${Math.floor(100 * n.resync.share)}%, ${brief(n.resync.records)} records, ${whole(n.resync.seconds_left)} s left`;
    bar = Object.assign(html("progress"), { value: n.resync.share });
  } else if (n.opening) {
    note = `for ${whole(n.opening.seconds)} s`;
  } else if (n.role === "standby" || n.store === "lagging") {
    note = behind > 1 ? `${whole(behind)} checkpoints behind` : "current";
  }
  return html("div.member", html("div.row", html("b", n.id), html(`span.tag.${tones[n.role] ?? "good"}`, role), html("span.quiet.push", note)), bar);
}

function trusted(cell) {
  const group = (title, kind) => [html("h3", title),
    ...cell.nodes.filter((n) => n.kind === kind).map((n) => html(`span.dot.${tones[n.role] ?? "good"}`, `${n.id} `, html("span.quiet", n.role)))];
  return html("div.thirds", html("div.card.row", group("Monitors", "monitor")), html("div.card.row", group("Gateways", "gateway")));
}

const hardening = (cell) => cell.unhardened && html("p.quiet", `Further hardening not in use: ${cell.unhardened.join(", ")}`);

function contents(c) {
  if (!c) return html("div.card.quiet", "No result of ledgerline verify is known. Only an administrator's console is shown them.");
  const date = (time) => `${time.slice(0, 10)} ${clock(time)} UTC`;
  return html("div.card.row",
    html(`span.tag.${c.bad > 0 ? "bad" : "good"}`, c.bad > 0 ? `${whole(c.bad)} damaged or missing` : "none found damaged"),
    c.ended && html("span", `${whole(c.files)} files and ${whole(c.bytes)} bytes were read by ${date(c.ended)}`),
    c.unfinished && html("span.quiet", "a run is unfinished"),
    c.due && html("span.quiet.push", `next due ${date(c.due)}`));
}

function draw(state) {
  const cell = state.cells.find((c) => `#${c.name}` === location.hash) ?? state.cells[0];
  document.body.classList.toggle("stale", Boolean(state.error || cell?.error || cell?.stale));
  show("alarms", alarms(state, cell));
  if (!cell) return;
  document.title = `${state.error ? "Unreachable" : verdictOn(cell).word} · ${cell.name} · Ledgerline`;
  show("clock", `${clock(state.at)} UTC`);
  show("cells", state.cells.map((c) => tab(c, cell)));
  show("verdict", verdict(cell));
  show("seats", seats(cell));
  show("plots", plots(cell, Date.parse(state.at)));
  show("pool", pool(cell));
  show("trusted", trusted(cell), hardening(cell));
  show("contents", contents(state.contents));
  show("ejections", ejections(cell));
}

let state = { cells: [] };

async function poll() {
  try {
    const response = await fetch(`${location.origin}/state.json`, { signal: AbortSignal.timeout(10 * pollMs) });
    state = await response.json();
  } catch {
    state = { ...state, error: "the console does not answer" };
  }
  setTimeout(poll, pollMs);
  draw(state);
}

addEventListener("hashchange", () => draw(state));
poll();
