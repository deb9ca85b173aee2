// Builds elements, and updates the page in place. Keys and names enter it only as text.

const SVG_TAGS = ["svg", "path", "rect", "line", "text"];

export const getElement = (id) => document.getElementById(id);

/** `attributes.style` is an object, because the content security policy forbids the attribute. */
export function createElement(tag, { style = {}, ...attributes }, ...children) {
  const element = SVG_TAGS.includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) if (value != null) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

export const createText = (className, ...children) => createElement("span", { class: className }, ...children);
export const createLink = (href, ...children) => createElement("a", { href }, ...children);
export const createKey = (text, abbreviations) =>
  createElement("bdi", { class: "key", title: text }, abbreviations.get(text));

/** Gives the element `id` these `children`, and reuses its nodes, so that the focus stays. */
export function updateChildren(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/** As `updateChildren`, but an element with selected text is marked as held and not changed. */
export function updateUnlessSelected(id, ...children) {
  const selection = getSelection();
  const element = getElement(id);
  const isHeld = !selection.isCollapsed && selection.containsNode(element, true)
    && element.dataset.hash === location.hash;
  element.classList.toggle("held", isHeld);
  element.dataset.hash = location.hash;
  if (!isHeld) updateChildren(id, ...children);
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.id ?? ""}`;

function patchChildren(parent, template) {
  const unusedNodes = Map.groupBy(parent.childNodes, getIdentity);
  const nodes = [...template.childNodes].map((newNode) => {
    const oldNode = unusedNodes.get(getIdentity(newNode))?.shift();
    return oldNode ? patchNode(oldNode, newNode) : newNode;
  });
  [...unusedNodes.values()].flat().forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    if (node.contains(document.activeElement)) {
      // A move would end its focus, so the nodes before it move instead.
      while (parent.childNodes[index] !== node) parent.childNodes[index].remove();
    } else if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

function patchNode(node, template) {
  if (node.isEqualNode(template)) return node;
  if (node.nodeType === Node.TEXT_NODE) return Object.assign(node, { data: template.data });
  for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) {
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  patchChildren(node, template);
  return node;
}
