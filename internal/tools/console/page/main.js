// Draws the state of the cell that the address names, once a second.
import { brief, clock, date, html, show, whole } from "./dom.js";
import { ejections } from "./ejection.js";
import { fullness, fullVolumes } from "./fullness.js";
import { plot } from "./plot.js";

const seatCount = 3, slowLagMs = 500, pollMs = 1000, patienceMs = 2000;
const tones = { down: "bad", rebuilding: "warn" };
const withRole = (cell, role) => cell.nodes.filter((n) => n.role === role);

const capitalized = (text) => text[0].toUpperCase() + text.slice(1);

// The server judges, as `ledgerline status` does. The page only adds that it cannot hear the server.
function withFreshness(cell, state) {
  return { ...cell, verdict: state.error ? "unreachable" : cell.verdict, isFresh: !(state.error || cell.error || cell.stale) };
}

function verdictOn(cell) {
  const tone = { healthy: "good", degraded: "warn" }[cell.verdict] ?? "bad";
  const isTwoWay = cell.verdict === "degraded" && cell.voting < seatCount;
  return { tone, word: isTwoWay ? "Two-way voting" : capitalized(cell.verdict) };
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
  const heard = cell.heard_at ? `last heard at ${date(cell.heard_at)}; what is grey is old` : "nothing fresh is known of this cell";
  return html(`div.row.${tone}`, html("span.large", word),
    html("span", cell.isFresh ? `${cell.voting} of ${seatCount} seats voting, ${withRole(cell, "standby").length} standing by` : heard),
    cell.isFresh && cell.reasons && html("span.quiet", cell.reasons.join(", ")));
}

const progress = (cell) => cell.isFresh && `epoch ${whole(cell.epoch)} · round ${whole(cell.round)} · checkpoint ${whole(cell.checkpoint)}`;

function unchecked(spans) {
  const last = spans.at(-1);
  const earlier = spans.length > 1 ? ". So do earlier ones, which ledgerline status lists" : "";
  return last && `Rounds ${last.first_round} to ${last.last_round}, until ${date(last.ended)}, rest on two seats alone${earlier}`;
}

function alarms(state, cells, cell) {
  if (state.error) return html("p.alarm", `The cluster cannot be heard: ${state.error}`);
  const notices = [...(cell?.notices ?? []).map(capitalized), unchecked(cell?.unchecked ?? [])].filter(Boolean);
  return [
    !cell && html("p.alarm", `There is no cell ${location.hash.slice(1)}. Choose one above.`),
    ...[cell?.error, ...(cell?.alarms ?? [])].filter(Boolean).map((text) => html("p.alarm", text)),
    ...cells.filter((other) => other !== cell).map(neighbour),
    ...notices.map((text) => html("p.alarm.warn", text)),
    cell && fullVolumes(cell) && html("p.alarm.warn", capitalized(fullVolumes(cell))),
  ];
}

// neighbour is the banner for another cell, if that needs a look.
function neighbour(cell) {
  const { tone, word } = verdictOn(cell);
  const undone = cell.attested_rules > cell.rules ? "the upgrade is unfinished" : fullVolumes(cell);
  const trouble = tone === "good" ? undone : word;
  const link = Object.assign(html("a", cell.name), { href: `#${cell.name}` });
  return trouble && html(tone === "bad" ? "p.alarm" : "p.alarm.warn", link, `: ${trouble}`);
}

function seats(cell) {
  const actives = withRole(cell, "active").sort((a, b) => a.variant.localeCompare(b.variant));
  return Array.from({ length: seatCount }, (_, i) => {
    const n = actives[i];
    if (!n && !cell.isFresh) return html("div.card.seat.third", html("div.large", "Unknown"));
    if (!n) return html("div.card.seat.bad", html("div.large", "Empty"), html("div.quiet", "waiting for a standby"));
    const lag = n.lag_ms ?? 0;
    return html(`div.card.seat.${lag < slowLagMs ? "good" : "warn"}`,
      html("div.row", html("span.large", n.variant), html("span", n.id), html("span.tag.push", cell.isFresh ? `lag ${whole(lag)} ms` : "last known")),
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

function condition(c, isHeard) {
  if (c.condition === "damaged") return html("span.tag.bad", `${whole(c.bad)} damaged or missing`);
  if (c.condition === "unknown" || !isHeard) return html("span.tag.third", "unknown: the results cannot be read");
  if (c.condition === "failed") return html("span.tag.bad", "a run failed");
  if (c.condition === "unchecked") return html("span.tag.warn", "not all was checked");
  if (c.condition === "damaged elsewhere") return html("span.tag.warn", "damage at another address");
  if (c.condition === "parts") return html("span.tag.warn", "unfinished deposits");
  if (c.condition === "overdue") return html("span.tag.warn", "not checked for too long");
  if (c.condition === "partial") return html("span.tag.third", "only a part was checked");
  if (c.condition === "clean") return html("span.tag.good", "none found damaged");
  return html("span.tag.third", c.condition !== "unfinished" ? "not verified at the cluster's own address" : c.last ? "a run has not ended" : "no result yet");
}

function contents(c, isHeard) {
  if (!c) return html("div.card.quiet", "No result of ledgerline verify is known. Only an administrator's console is shown them.");
  const read = (run) => `read ${whole(run.files)} files and ${whole(run.bytes)} bytes by ${date(run.ended)}, and found ${whole(run.bad)} bad`;
  return html("div.card.row", condition(c, isHeard),
    c.failed_at && html("span", `A run failed at ${date(c.failed_at)}.`),
    c.unchecked > 0 && html("span", `${whole(c.unchecked)} unchecked.`),
    c.last && html("span", `${c.whole ? "The last check of the whole archive" : "The last run, of a part only,"} ${read(c.last)}.`),
    c.elsewhere && html("span.quiet", `A run in a former store, or at another address, which may be a copy, ${read(c.elsewhere)}.`),
    c.unfinished && html("span.quiet", "A run is unfinished."),
    c.due && html("span.quiet.push", `next due ${date(c.due)}`));
}

function draw(state) {
  const cells = state.cells.map((c) => withFreshness(c, state));
  const cell = location.hash ? cells.find((c) => `#${c.name}` === location.hash) : cells[0];
  document.body.classList.toggle("stale", !cell?.isFresh);
  document.title = [cell && verdictOn(cell).word, cell?.name, "Ledgerline"].filter(Boolean).join(" · ");
  for (const section of document.querySelectorAll("section")) section.hidden = !cell;
  show("alarms", alarms(state, cells, cell));
  show("cells", cells.map((c) => tab(c, cell)));
  show("verdict", cell && verdict(cell));
  show("progress", cell && progress(cell));
  if (!cell) return;
  show("clock", `${clock(state.at)} UTC`);
  show("seats", seats(cell));
  show("plots", plots(cell, Date.parse(state.at)));
  show("pool", pool(cell));
  show("trusted", trusted(cell), hardening(cell));
  show("fullness", fullness(cell, cells, state));
  show("contents", contents(state.contents, !state.error));
  show("ejections", ejections(cell));
}

let state = { cells: [] };

function loseConsole() {
  state = { ...state, error: "the console does not answer" };
  draw(state);
}

// An answer that is slow is still waited for, but the page does not go on showing the last one as the present.
async function poll() {
  const impatience = setTimeout(loseConsole, patienceMs);
  try {
    const response = await fetch(`${location.origin}/state.json`, { signal: AbortSignal.timeout(10 * pollMs) });
    state = await response.json();
  } catch {
    loseConsole();
  }
  clearTimeout(impatience);
  setTimeout(poll, pollMs);
  draw(state);
}

addEventListener("hashchange", () => draw(state));
poll();
