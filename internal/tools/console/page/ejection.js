import { html, whole } from "./dom.js";

const tones = { wrong: "bad", early: "bad", damaged: "bad", late: "warn", dead: "warn", operator: "third" };
const subjects = { vote: "round", reply: "round" };
const digestBytes = 32;

// The ejections that the reader has opened or closed, which outlast each drawing.
const toggled = new Map();

export function ejections(cell) {
  if (cell.ejections.length === 0) return html("div.card.quiet", "No executor has been ejected.");
  return [...cell.ejections].reverse().map((e, i) => {
    const key = `${cell.name}/${e.serial}`;
    const heading = html("summary", summary(e));
    const details = html("details.card", heading, html("p", e.detail && `Finding: ${e.detail}. `, html("span.quiet", fate(e))), evidence(e));
    details.open = toggled.get(key) ?? i === 0;
    heading.onclick = () => toggled.set(key, !details.open);
    return details;
  });
}

function summary(e) {
  let restored = e.was_seated ? "three-way voting not yet restored" : "held no seat";
  if (e.restored_ms !== undefined) restored = `three-way voting restored in ${whole(e.restored_ms)} ms`;
  return html("span.row",
    html("b", `${e.node} (${e.variant})`), html(`span.tag.${tones[e.reason] ?? "third"}`, e.reason), html("span", restored),
    html("span.quiet.push", `no. ${e.serial}, ${e.at.slice(0, 19).replace("T", " ")} UTC`));
}

const fate = (e) => (e.rebuilt ? "Its key and data were destroyed." : "It keeps its data.");

function evidence(e) {
  if (!e.evidence?.length) return null;
  const number = contested(e.evidence);
  const rows = e.evidence.map((s) => html(s.executor === e.node ? "tr.bad" : "tr",
    html("td", s.executor, s.executor === e.node && " (accused)"),
    html("td", `${s.kind} on ${subjects[s.kind] ?? "checkpoint"} ${whole(s.kind === "vote" ? number : s.number)}`),
    html("td", html("code", digestOf(s, number) || "–")),
    html("td", s.signature ? html("code", `${hex(s.signature).slice(0, 16)}…`) : "none")));
  return html("div.scroll", html("table", html("tr", ["Executor", "Statement", "Digest", "Signature"].map((name) => html("th", name))), rows));
}

// A vote covers several rounds. contested finds the first on which the accused's differs from a witness's.
function contested([accused, ...witnesses]) {
  for (let round = accused.number; accused.kind === "vote" && digestOf(accused, round); round++) {
    if (witnesses.some((w) => digestOf(w, round) && digestOf(w, round) !== digestOf(accused, round))) return round;
  }
  return accused.number;
}

function digestOf(statement, round) {
  const index = statement.kind === "vote" ? round - statement.number : 0;
  return index < 0 ? "" : hex(statement.digests).slice(2 * digestBytes * index, 2 * digestBytes * (index + 1));
}

const hex = (base64) => Array.from(atob(base64 ?? ""), (c) => c.charCodeAt(0).toString(16).padStart(2, "0")).join("");
