// Creates elements. A string always becomes a text node, never markup.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createShape(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @type {<T extends Element>(element: T, attributes: Attributes, children: Child[]) => T} */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, name === "title" ? escapeText(String(value)) : String(value));
  }
  element.append(...children.map(createNode));
  return element;
}

/**
 * Replaces the characters that are invisible or reorder the text around them, with the escape sequences of JSON.
 * @param {string} text
 */
function escapeText(text) {
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) =>
    character.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`),
  );
}

/** @param {Child} child */
function createNode(child) {
  return typeof child === "string" ? new Text(escapeText(child)) : child;
}

/**
 * Makes the children of `parent` equal to `children`. It keeps the nodes that are equal already, so a refresh
 * preserves the focus and the text selection, and does not repeat an alert. `children` must have no listeners.
 * @param {Node} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  const existingNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = createNode(child);
    const existing = existingNodes.at(index);
    if (!existing) {
      parent.appendChild(node);
    } else if (existing.cloneNode().isEqualNode(node.cloneNode())) {
      updateChildren(existing, ...node.childNodes);
    } else {
      existing.replaceWith(node);
    }
  });
  existingNodes.slice(children.length).forEach((node) => node.remove());
}

/** @param {string} id that of an element of index.html */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}
