// Builds and updates elements. Cluster text is only ever appended as text, never parsed.

/** @typedef {string | number | Node} Cell */
/** @typedef {'ok' | 'neutral' | 'warning' | 'critical'} Severity */

const COLLAPSED_ROW_COUNT = 10;

/** @type {Set<string>} */
const expandedTableIds = new Set();

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {Record<string, string>} attributes @param {...Cell} children @returns {HTMLElement} */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.map((child) => (typeof child === 'number' ? child.toLocaleString('en') : child)));
  return element;
}

/** @param {Severity} severity @param {string} text @returns {HTMLElement} */
export function createLabel(severity, text) {
  return createElement('strong', { class: severity }, text);
}

/**
 * Replaces only the nodes that differ, so that a refresh keeps the selection and the focus.
 * @param {Node} parent @param {...Node} children
 */
export function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const present = parent.childNodes[index];
    if (!present) parent.appendChild(child);
    else if (present.cloneNode().isEqualNode(child.cloneNode())) updateChildren(present, ...child.childNodes);
    else present.replaceWith(child);
  });
  [...parent.childNodes].slice(children.length).forEach((surplus) => surplus.remove());
}

/** @param {string} id @param {string} text */
export function setText(id, text) {
  updateChildren(getElement(id), document.createTextNode(text));
}

/**
 * Shows the first rows, and a button that shows all.
 * @param {string} id @param {string[]} headings @param {Cell[][]} rows
 */
export function fillTable(id, headings, rows) {
  const isExpanded = expandedTableIds.has(id);
  const caption = rows.length > COLLAPSED_ROW_COUNT
    ? createElement('button', {}, isExpanded ? `Show the first ${COLLAPSED_ROW_COUNT}` : `Show all ${rows.length}`)
    : rows.length ? '' : 'None';
  const table = getElement(id);
  updateChildren(table,
    createElement('caption', {}, caption),
    createElement('thead', rows.length ? {} : { hidden: '' }, createElement('tr', {}, ...headings.map((heading) => createElement('th', {}, heading)))),
    createElement('tbody', {}, ...(isExpanded ? rows : rows.slice(0, COLLAPSED_ROW_COUNT)).map((cells) =>
      createElement('tr', {}, ...cells.map((cell, index) => createElement('td', { 'data-label': headings[index] }, cell))))));
  const button = table.querySelector('button');
  if (!button) return;
  button.onclick = () => {
    if (!expandedTableIds.delete(id)) expandedTableIds.add(id);
    fillTable(id, headings, rows);
  };
}
