// Builds elements from text. No string is ever parsed as markup.

const MAX_LISTED_NAMES = 8;
const SVG_TAGS = new Set(["svg", "path", "line", "rect"]);

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...listNodes(children));
  return element;
}

function listNodes(children) {
  return children.flat(Infinity).filter((child) => child !== null && child !== false);
}

// Changes only what differs, so that focus, selected text and scroll positions survive a refresh.
export function updateChildren(parent, ...children) {
  const nodes = listNodes(children).map((child) => (child instanceof Node ? child : new Text(child)));
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
  const oldNodes = [...parent.childNodes];
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) parent.append(node);
    else if (oldNode.nodeName !== node.nodeName) oldNode.replaceWith(node);
    else if (node instanceof Element) updateElement(oldNode, node);
    else if (oldNode.data !== node.data) oldNode.data = node.data;
  });
}

function updateElement(oldElement, element) {
  for (const name of oldElement.getAttributeNames()) {
    if (!element.hasAttribute(name)) oldElement.removeAttribute(name);
  }
  for (const { name, value } of element.attributes) {
    if (oldElement.getAttribute(name) !== value) oldElement.setAttribute(name, value);
  }
  updateChildren(oldElement, [...element.childNodes]);
}

// An update reuses elements by position, so the focused link may then lead elsewhere. This moves the focus back to
// a link with its target, or else to its section.
export function preserveFocus(updatePage) {
  const target = document.activeElement.getAttribute("href");
  const section = document.activeElement.closest("section");
  updatePage();
  if (target === null || !section || document.activeElement.getAttribute("href") === target) return;
  const findLink = (root) => [...root.querySelectorAll("a")].find((link) => link.getAttribute("href") === target);
  (findLink(section) ?? findLink(document) ?? section).focus({ preventScroll: true });
}

// On a narrow screen the style sheet shows each cell under its data-label.
export function createTable(titles, rows) {
  const createRow = (cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell, index) => createElement("td", { "data-label": titles[index] }, cell)),
    );
  return createElement(
    "table",
    { class: "records" },
    createElement(
      "thead",
      {},
      createElement(
        "tr",
        {},
        titles.map((title) => createElement("th", {}, title)),
      ),
    ),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

export const getPeerTarget = (name) => `#${new URLSearchParams({ peer: name })}`;

export const createPeerLink = (name) => createElement("a", { href: getPeerTarget(name) }, name);

// The peers and links that an alert or an event is about, before its message.
export function createSubjects({ peers, links }) {
  const names = [...peers.slice(0, MAX_LISTED_NAMES).map(createPeerLink), ...links].slice(0, MAX_LISTED_NAMES);
  if (names.length === 0) return [];
  const otherCount = peers.length + links.length - names.length;
  const list = names.map((name, index) => [index > 0 && ", ", name]);
  return [createElement("b", {}, list, otherCount > 0 && ` and ${otherCount} more`), ": "];
}

export const createNote = (...children) => createElement("p", { class: "note" }, children);

export const createRemainderNote = (items, maxCount) =>
  items.length > maxCount && createNote(`and ${items.length - maxCount} more`);

export function createLabel(state, text) {
  return createElement("span", { class: `label ${state}` }, text);
}
