import { date, html, whole } from "./dom.js";

const tones = { wrong: "bad", early: "bad", damaged: "bad", late: "warn", dead: "warn", operator: "third" };
const subjects = { vote: "round", reply: "round" };
const digestBytes = 32;

// The ejections that the reader has opened or closed, which outlast each drawing.
const toggled = new Map();
document.addEventListener("click", ({ target }) => {
  const details = target.closest("summary")?.parentElement;
  if (details) toggled.set(details.dataset.key, !details.open);
});

export function ejections(cell) {
  if (cell.ejections.length === 0) return html("div.card.quiet", cell.isFresh ? "No executor has been ejected." : "Unknown.");
  return [...cell.ejections].reverse().map((e, i) => {
    const key = `${cell.name}/${e.serial}`;
    const heading = html("summary", summary(e, cell.successors?.[e.serial]));
    const details = html("details.card", heading, html("p", e.detail && `Finding: ${e.detail}. `, html("span.quiet", fate(e))), evidence(e));
    details.open = toggled.get(key) ?? i === 0;
    details.dataset.key = key;
    return details;
  });
}

function summary(e, successor) {
  let restored = e.was_seated ? "three-way voting not yet restored" : "held no seat";
  if (e.restored_ms !== undefined) restored = `three-way voting restored in ${whole(e.restored_ms)} ms`;
  return html("span.row",
    html("b", `${e.node} (${e.variant})`), html(`span.tag.${tones[e.reason] ?? "third"}`, e.reason), html("span", successor && `replaced by ${successor}, `, restored),
    html("span.quiet.push", `no. ${e.serial}, ${date(e.at)}`));
}

const fate = (e) => (e.rebuilt ? "Its key and data were destroyed." : "It keeps its data.");

function evidence(e) {
  if (!e.evidence?.length) return null;
  const question = contested(e.evidence);
  const rows = e.evidence.map((s) => html(s.executor === e.node ? "tr.bad" : "tr",
    html("td", s.executor, s.executor === e.node && " (accused)"),
    html("td", `${s.kind} on ${subjects[s.kind] ?? "checkpoint"} ${whole(s.kind === "vote" ? question : s.number)}`),
    html("td", html("code", answers(s).get(question) || "–")),
    html("td", s.signature ? html("code", `${hex(s.signature).slice(0, 16)}…`) : "none")));
  return html("div.scroll", html("table", html("tr", ["Executor", "Statement", "Digest", "Signature"].map((name) => html("th", name))), rows));
}

// A statement answers several questions. contested finds the first on which the accused differs from a witness.
function contested(statements) {
  const [accused, ...witnesses] = statements.map(answers);
  const differs = (question) => witnesses.some((w) => w.has(question) && w.get(question) !== accused.get(question));
  const questions = [...accused.keys()];
  return questions.find(differs) ?? questions[0] ?? statements[0].number;
}

// answers has a statement's digests by their questions: a vote's by round, a reply's by the digest before it, and others by place.
function answers({ kind, number, digests }) {
  const all = hex(digests).match(new RegExp(`.{${2 * digestBytes}}`, "g")) ?? [];
  if (kind === "reply") return new Map(all.flatMap((digest, i) => (i % 2 === 1 ? [[all[i - 1], digest]] : [])));
  return new Map(all.map((digest, i) => [kind === "vote" ? number + i : i, digest]));
}

const hex = (base64) => Array.from(atob(base64 ?? ""), (c) => c.charCodeAt(0).toString(16).padStart(2, "0")).join("");
