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

// show changes only what differs, so that the keyboard's focus, selections and scrolling last.
export function show(id, ...children) {
  patchChildren(document.getElementById(id), html("div", ...children));
}

function patchChildren(shown, next) {
  const children = [...next.childNodes];
  children.forEach((child, i) => (i < shown.childNodes.length ? patch(shown.childNodes[i], child) : shown.append(child)));
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
}

// patch copies no listeners, so those belong on the document.
function patch(shown, next) {
  if (shown.isEqualNode(next)) return;
  if (shown.nodeName !== next.nodeName || shown.nodeType === Node.TEXT_NODE) return shown.replaceWith(next);
  for (const name of shown.getAttributeNames()) if (!next.hasAttribute(name)) shown.removeAttribute(name);
  for (const { name, value } of next.attributes) if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  patchChildren(shown, next);
}

export const whole = (n) => Math.round(n).toLocaleString("en");
export const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const date = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)} UTC`;
