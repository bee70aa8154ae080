// Creates and updates elements. Children are nodes or text, never markup: references come from other users.

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {string} className @param {Content[]} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter(Boolean));
  return element;
}

/** Links to the explorer's page `path`. @param {string} path @param {Content[]} children */
export const createLink = (path, ...children) => Object.assign(createElement("a", "", ...children), { href: `#/${path}` });
/** @param {Content[]} links */
export const createLinkRow = (...links) => createElement("p", "links", ...links);
/** @param {string} text */
export const createHeading = (text) => createElement("h3", "", text);
/** @param {string} className @param {string} label @param {Content[]} details */
export const createLine = (className, label, ...details) => createElement("p", className, createElement("strong", "", label), ...details);

/** Lists the fields whose value is not empty. @param {Record<string, Content>} valuesByName */
export function createFieldList(valuesByName) {
  const fields = Object.entries(valuesByName).filter(([, value]) => value);
  return createElement("dl", "", ...fields.flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

/** On a narrow screen, each cell is shown under its column's name. `key` identifies a row across updates.
 * @param {{key: string | number, className?: string, cells: Record<string, Content>}[]} rows */
export function createTable(rows) {
  if (rows.length === 0) return "";
  const header = createElement("tr", "", ...Object.keys(rows[0].cells).map((name) => createElement("th", "", name)));
  const bodyRows = rows.map(({ key, className = "", cells }) => {
    const row = createElement("tr", className);
    row.dataset.key = String(key);
    for (const [name, content] of Object.entries(cells)) row.appendChild(createElement("td", "", content)).dataset.column = name;
    return row;
  });
  return createElement("table", "", header, ...bodyRows);
}

/** @param {Node} node */
const getKey = (node) => `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? node.getAttribute("href")) : ""}`;

/** Makes `target` equal to `source`, which has the same key. @param {Node} target @param {Node} source */
function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (!(target instanceof Element && source instanceof Element)) return void (target.nodeValue = source.nodeValue);
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  updateChildren(target, [...source.childNodes]);
}

/** Like `replaceChildren`, but reuses the nodes with equal keys, which keeps the focus, a selection and a click in progress.
 * @param {Element} parent @param {Content[]} children */
export function updateChildren(parent, children) {
  const unusedNodes = [...parent.childNodes];
  const unusedKeys = unusedNodes.map(getKey);
  const nodes = children.filter(Boolean).map((child) => {
    const source = typeof child === "string" ? new Text(child) : child;
    const index = unusedKeys.indexOf(getKey(source));
    if (index < 0) return source;
    unusedKeys.splice(index, 1);
    const [target] = unusedNodes.splice(index, 1);
    updateNode(target, source);
    return target;
  });
  unusedNodes.forEach((node) => node.remove());
  nodes.forEach((node, index) => parent.childNodes[index] === node || parent.insertBefore(node, parent.childNodes[index] ?? null));
}
