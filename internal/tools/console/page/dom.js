// Elements are built from nodes and never from markup, since some of the text comes from executors.

// html("span.tag.good", "voting") makes <span class="tag good">voting</span>.
export function html(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

const drawn = new Map();

// show replaces a part of the page only if it changed, so that selections and open details last.
export function show(id, ...children) {
  const next = html("div", ...children);
  if (drawn.get(id) === next.innerHTML) return;
  drawn.set(id, next.innerHTML);
  document.getElementById(id).replaceChildren(...next.childNodes);
}

export const whole = (n) => Math.round(n).toLocaleString("en");
export const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
