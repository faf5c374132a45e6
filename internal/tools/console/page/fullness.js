// Draws how full a cell is. Each reading has a time of its own, and one that is old is grey and says so.
import { date, html, svg, whole } from "./dom.js";

const nearlyFull = 0.9;
const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

function size(bytes) {
  let power = 0;
  while (power < units.length - 1 && bytes >= 1024 ** (power + 1)) power++;
  const amount = bytes / 1024 ** power;
  return `${amount.toLocaleString("en", { maximumFractionDigits: amount < 100 ? 1 : 0 })} ${units[power]}`;
}

const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const isPresent = (cell) => cell.isFresh && cell.fullness.value && !cell.fullness.is_old;
const isShort = (f) => f.is_partial || f.uncounted > 0;
const toneOf = (share) => (share >= 1 ? "bad" : share >= nearlyFull ? "warn" : "first");

// fullVolumes is the text of a banner, if the cell needs one.
export function fullVolumes(cell) {
  const full = isPresent(cell) && cell.fullness.value.full;
  return full > 0 && `${count(full, "volume")} ${full === 1 ? "is" : "are"} full`;
}

export function fullness(cell, cells, state) {
  const f = cell.fullness.value;
  return [
    html("div.thirds", held(cell, cells), trash(cell), disks(cell, state)),
    f && html(greyUnless(isPresent(cell), "div.card"),
      html("div.row", html("h3", "Volumes and vaults"), html("span.quiet", `${count(f.volumes, "volume")}, ${count(f.vaults, "top-level vault")}`)),
      f.fullest.map(volume),
      f.unlisted > 0 && html("p.quiet", `And ${whole(f.unlisted)} more, none fuller. `, html("code", "ledgerline quota PATH"), " shows any.")),
  ];
}

const greyUnless = (isFresh, selector) => (isFresh ? selector : `${selector}.old`);

// card draws a cell's reading, or says why there is none.
function card(title, cell, body) {
  const { value, at, error } = cell.fullness;
  if (!value) return [html("h3", title), html("div.large.quiet", "Unknown"), html("p.quiet", error ?? "not read yet")];
  return [html(greyUnless(isPresent(cell), "div"), html("h3", title), body(value),
    html("p.quiet", `${isPresent(cell) ? "as of" : "old, from"} ${date(at)}`, error && `: ${error}`))];
}

function held(cell, cells) {
  return html("div.card", card("Files", cell, (f) => [
    html("div.row", isShort(f) && html("span", "at least"), html("span.large", count(f.files, "file")), html("span.large", size(f.bytes))),
    html("p", "directories and links included"),
    f.uncounted > 0 && html("p", `without ${count(f.uncounted, "volume")} that lost count`),
    f.is_partial && html("p", "without some volumes, since the top level has too many names to read"),
  ]), cells.length > 1 && total(cells));
}

function total(cells) {
  const known = cells.filter((c) => c.fullness.value), values = known.map((c) => c.fullness.value);
  if (known.length === 0) return null;
  const sum = (field) => values.reduce((all, f) => all + f[field], 0);
  const bound = known.length < cells.length || values.some(isShort) ? "at least " : "";
  const isFresh = known.every(isPresent);
  return html(greyUnless(isFresh, "p"), `All ${cells.length} cells: ${bound}${count(sum("files"), "file")}, ${size(sum("bytes"))}`, !isFresh && " (old)");
}

const trash = (cell) => html("div.card", card("Trash", cell, (f) => [
  html("div.row", html("span.large", count(f.trash.records, "record")), html("span.large", size(f.trash.bytes))),
  html("p", `kept for ${f.trash_period}`),
]));

function disks(cell, state) {
  const room = cell.room_bytes;
  return html("div.card", html("h3", "Disks"),
    html(greyUnless(cell.isFresh, "div"),
      room === undefined ? html("div.large.quiet", "Unknown") : html("div.large", `${size(room)} free`),
      html("div.quiet", "for metadata, on the median executor", !cell.isFresh && room !== undefined && " (old)")),
    store(state.store, !state.error));
}

function store({ value, at, is_old, error }, isHeard) {
  if (!value) return html("p.quiet", `Store of contents: unknown (${error ?? "not read yet"})`);
  const isFresh = isHeard && !is_old;
  return html(greyUnless(isFresh, "p"),
    value.is_bucket ? "Store of contents: a bucket" : [`${size(value.bytes.limit - value.bytes.used)} free of ${size(value.bytes.limit)} for contents`, bar(value.bytes.share)],
    !isFresh && html("span.quiet", ` old, from ${date(at)}`, error && `: ${error}`));
}

function volume(v) {
  const share = Math.max(v.files.share, v.bytes.share, v.trash.share);
  const terms = v.vault_mode === "none" ? "no retention" : `${v.vault_mode}, ${v.vault_period}`;
  return html("div.volume",
    html("div.row", html("b", v.path),
      share >= nearlyFull && html(`span.tag.${toneOf(share)}`, share >= 1 ? "full" : "nearly full"),
      v.vault_mode && html("span.tag.vault.first", `vault: ${terms}`),
      v.awaits_count && html("span.tag.warn", "first count unfinished"),
      v.path === "/" && html("span.quiet", "all that is in no volume")),
    v.has_account ? [meter(v.files, whole, "files"), meter(v.bytes, size, ""), meter(v.trash, size, "in the trash")] : html("span.quiet", "counted with /"));
}

function meter({ used, limit, share, is_lost }, format, noun) {
  return html("span", [is_lost ? "uncounted" : format(used), limit > 0 && `of ${format(limit)}`, noun].filter(Boolean).join(" "),
    limit > 0 && bar(share));
}

const bar = (share) => svg("svg", { class: `bar ${toneOf(share)}`, "aria-hidden": true }, svg("rect", { width: `${100 * Math.min(share, 1)}%`, height: "100%" }));
