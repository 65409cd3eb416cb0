// Builds elements and brings the page up to date with them. Strings only ever become text nodes
// and attribute values, so nothing that a user wrote can become markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => void)>} Props */

const HANDLERS = /** @type {const} */ (['onclick', 'onchange', 'onpointerenter', 'onpointerleave']);

/** @type {(tag: string, props?: Props, ...children: (Child | Child[])[]) => Element} */
export const h = (tag, props = {}, ...children) =>
  fill(document.createElement(tag), props, children);

/** @type {typeof h} */
export const svg = (tag, props = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), props, children);

/** A column with no heading is left out. @type {(headings: Child[], rows: Child[][]) => Element} */
export function table(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => Element} */
  const row = (tag, cells) =>
    h(
      'tr',
      {},
      cells.map((cell, index) => !!headings[index] && h(tag, {}, cell)),
    );
  const body = h(
    'tbody',
    {},
    rows.map((cells) => row('td', cells)),
  );
  return h('div', { class: 'scrolls' }, h('table', {}, h('thead', {}, row('th', headings)), body));
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** The value of the field that changed. @param {Event} event */
export const entered = (event) => /** @type {HTMLInputElement} */ (event.target).value;

/**
 * Gives a part of the page new contents, and hides it if there are none. Elements that stay are
 * kept, and with them hovering and running animations. A control that can move or go has a `key`,
 * so that focus follows it, and never passes to whatever takes its place.
 * @param {string} id
 * @param {Child[]} children
 */
export function show(id, children) {
  const part = byId(id);
  const focused = part.contains(document.activeElement) && keyOf(document.activeElement);
  const wanted = h('div', {}, children);
  part.hidden = !wanted.hasChildNodes();
  patchChildren(part, wanted);
  if (!focused || keyOf(document.activeElement) === focused) return;
  const moved = [...part.querySelectorAll('button')].find((one) => keyOf(one) === focused);
  (moved ?? part).focus({ preventScroll: true });
}

/** @param {Node | null} node */
const keyOf = (node) => (node instanceof Element ? node.getAttribute('key') : null);

/** @type {(element: Element, props: Props, children: (Child | Child[])[]) => Element} */
function fill(element, props, children) {
  for (const [name, value] of Object.entries(props)) {
    if (typeof value === 'function') Object.assign(element, { [name]: value });
    else if (value !== undefined && value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children.flat()) if (child) element.append(child);
  return element;
}

/** @type {(shown: Node, wanted: Node) => void} */
function patchChildren(shown, wanted) {
  const children = [...wanted.childNodes];
  const spare = [...shown.childNodes];
  const kept = children.map((child) => {
    const index = spare.findIndex(
      (old) => old.nodeName === child.nodeName && keyOf(old) === keyOf(child),
    );
    const [old] = index < 0 ? [] : spare.splice(index, 1);
    if (old instanceof Element && child instanceof Element) patch(old, child);
    else if (old && old.nodeValue !== child.nodeValue) old.nodeValue = child.nodeValue;
    return old ?? child;
  });
  for (const old of spare) old.remove();
  kept.forEach((node, index) => {
    const there = shown.childNodes[index] ?? null;
    if (there !== node) shown.insertBefore(node, there);
  });
}

/** @type {(shown: Element, wanted: Element) => void} */
function patch(shown, wanted) {
  for (const { name } of [...shown.attributes]) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  for (const name of HANDLERS) Reflect.set(shown, name, Reflect.get(wanted, name));
  if (shown instanceof HTMLInputElement && shown !== document.activeElement) {
    shown.value = shown.defaultValue;
  }
  patchChildren(shown, wanted);
}
