// Builds and updates elements. Cluster text is only ever appended as text, never parsed.
import { parseQuantity } from './format.js';

/** @typedef {string | number | Node} Cell */
/** @typedef {'ok' | 'neutral' | 'warning' | 'critical'} Severity */

const COLLAPSED_ROW_COUNT = 10;

/** @type {Set<string>} */
const expandedTableIds = new Set();
/** @type {Map<string, {column: number, isDescending: boolean}>} by table id */
const sortOrders = new Map();
const COLLATOR = new Intl.Collator('en', { numeric: true });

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

/** @param {Cell} left @param {Cell} right @returns {number} orders quantities by their value, after all other texts */
function compareCells(left, right) {
  const [leftText, rightText] = [left, right].map((cell) => (cell instanceof Node ? cell.textContent ?? '' : String(cell)));
  const [leftValue, rightValue] = [leftText, rightText].map(parseQuantity).map((value) => (Number.isNaN(value) ? -1 : value));
  return leftValue - rightValue || COLLATOR.compare(leftText, rightText);
}

/** Selecting a heading sorts ascending, then descending, and then restores the default order. @param {string} id @param {number} column */
function cycleSortOrder(id, column) {
  const order = sortOrders.get(id);
  if (order?.column !== column) sortOrders.set(id, { column, isDescending: false });
  else if (order.isDescending) sortOrders.delete(id);
  else order.isDescending = true;
}

/**
 * Shows the first rows in the selected order, and a button that shows all.
 * @param {string} id @param {string[]} headings @param {Cell[][]} rows
 */
export function fillTable(id, headings, rows) {
  const isExpanded = expandedTableIds.has(id);
  const caption = rows.length > COLLAPSED_ROW_COUNT
    ? createElement('button', {}, isExpanded ? `Show the first ${COLLAPSED_ROW_COUNT}` : `Show all ${rows.length}`)
    : rows.length ? '' : 'None';
  const table = getElement(id);
  const order = sortOrders.get(id);
  const sortedRows = order ? [...rows].sort((left, right) => (order.isDescending ? -1 : 1) * compareCells(left[order.column], right[order.column])) : rows;
  // A cell's element may be in the document from an earlier call.
  const copyCell = (/** @type {Cell} */ cell) => (cell instanceof Node ? cell.cloneNode(true) : cell);
  const createHeading = (/** @type {string} */ heading, /** @type {number} */ column) => createElement('th',
    { tabindex: '0', ...(order?.column === column && { 'aria-sort': order.isDescending ? 'descending' : 'ascending' }) }, heading);
  updateChildren(table,
    createElement('caption', {}, caption),
    createElement('thead', rows.length ? {} : { hidden: '' }, createElement('tr', {}, ...headings.map(createHeading))),
    createElement('tbody', {}, ...(isExpanded ? sortedRows : sortedRows.slice(0, COLLAPSED_ROW_COUNT)).map((cells) =>
      createElement('tr', {}, ...cells.map((cell, index) => createElement('td', { 'data-label': headings[index] }, copyCell(cell)))))));
  table.querySelectorAll('th').forEach((heading, column) => {
    heading.onclick = () => {
      cycleSortOrder(id, column);
      fillTable(id, headings, rows);
      table.querySelectorAll('th')[column].focus();
    };
    heading.onkeydown = ({ key }) => key === 'Enter' ? heading.click() : undefined;
  });
  const button = table.querySelector('button');
  if (!button) return;
  button.onclick = () => {
    if (!expandedTableIds.delete(id)) expandedTableIds.add(id);
    fillTable(id, headings, rows);
  };
}
