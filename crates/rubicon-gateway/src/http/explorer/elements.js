// Elements and number formats. Children are nodes or text, never markup: references come from other users.

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {string | number} value */
export const formatNumber = (value) => (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en");
/** @param {number} value */
export const formatCompact = (value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @param {number} timeMs */
export const formatTime = (timeMs) => new Date(timeMs).toLocaleString("sv");

/** @param {string} tag @param {string} className @param {Content[]} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Links to the explorer's page `path`. @param {string} path @param {Content[]} children */
export const createLink = (path, ...children) => Object.assign(createElement("a", "", ...children), { href: `#/${path}` });

/** On a narrow screen, each cell is shown under its column's name. @param {string[]} columns @param {Content[][]} rows */
export function createTable(columns, rows) {
  const header = createElement("tr", "", ...columns.map((name) => createElement("th", "", name)));
  /** @param {Content} content @param {number} index */
  const createCell = (content, index) => {
    const cell = createElement("td", "", content);
    cell.dataset.column = columns[index];
    return cell;
  };
  return createElement("table", "", header, ...rows.map((cells) => createElement("tr", "", ...cells.map(createCell))));
}
