// Builds and patches DOM trees. Strings always become text nodes, so user input is never parsed as markup.

const SVG_TAGS = new Set(["svg", "polyline"]);

/** Returns an element. Attributes and children that are null, undefined or false are left out. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) setAttribute(element, name, value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

const isPresent = (value) => value !== null && value !== undefined && value !== false;

function setAttribute(element, name, value) {
  // The content security policy forbids the style attribute, and allows the CSS object model.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** Makes the children of current equal those of next. Elements are reused, so focus and typed text survive a refresh. */
export function patchChildren(current, next) {
  const nextChildren = [...next.childNodes];
  const nextIDs = new Set(nextChildren.map((nextChild) => nextChild.id).filter(Boolean));
  const childrenByID = new Map([...current.children].filter((child) => child.id).map((child) => [child.id, child]));
  nextChildren.forEach((nextChild, index) => {
    // An element with an ID is reused even if siblings before it have been added or removed.
    const match = childrenByID.get(nextChild.id);
    while (match?.parentNode === current && current.childNodes[index] !== match) current.childNodes[index].remove();
    const child = current.childNodes[index];
    if (!child || (child !== match && nextIDs.has(child.id))) current.insertBefore(nextChild, child ?? null);
    else if (child.nodeName !== nextChild.nodeName || child.id !== nextChild.id) child.replaceWith(nextChild);
    else if (!child.isEqualNode(nextChild)) patchNode(child, nextChild);
  });
  while (current.childNodes.length > nextChildren.length) current.lastChild.remove();
}

function patchNode(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) setAttribute(current, name, value);
  }
  const previousValue = current.value;
  patchChildren(current, next);
  // A select would keep the index of its selection. It has no selection if no option has previousValue.
  if (current.nodeName === "SELECT") current.value = previousValue;
}
