// Builds elements. A string always becomes a text node, so no name from a database is markup.

/**
 * @typedef {Record<string, string | number>} Attributes
 */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 */
export function createShape(tag, attributes = {}, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/**
 * @param {string} label
 * @param {() => unknown} handleClick
 * @param {Attributes} attributes
 */
export function createButton(label, handleClick, attributes = {}) {
  const button = createElement("button", { type: "button", ...attributes }, label);
  button.addEventListener("click", handleClick);
  return button;
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with ID ${id}`);
  return element;
}

/**
 * @param {HTMLElement} element
 * @param {unknown} error `null` hides the element.
 */
export function showError(element, error) {
  element.hidden = error === null;
  element.textContent = error instanceof Error ? error.message : String(error ?? "");
}

/**
 * @param {string} text
 * @param {string} className
 */
export function createParagraph(text, className = "") {
  return createElement("p", { class: className }, text);
}

/**
 * Returns a table that is hidden if it has no rows.
 * @param {string} className
 * @param {string[]} columnNames
 * @param {(Node | string)[][]} rows
 */
export function createTable(className, columnNames, rows) {
  const header = columnNames.map((name) => createElement("th", {}, name));
  const body = createElement("tbody");
  for (const row of rows) {
    const cells = row.map((cell, index) =>
      createElement("td", { "data-label": columnNames[index] ?? "" }, cell),
    );
    body.append(createElement("tr", {}, ...cells));
  }
  const head = createElement("thead", {}, createElement("tr", {}, ...header));
  const table = createElement("table", { class: className }, head, body);
  table.hidden = rows.length === 0;
  return table;
}

/**
 * Replaces the children unless they are equal, so that a refresh keeps the text selection. The focus
 * moves to the new element with the same `data-key`.
 * @param {HTMLElement} container
 * @param {...Element} children
 */
export function updateChildren(container, ...children) {
  const isEqual = children.every((child, index) =>
    child.isEqualNode(container.children.item(index)),
  );
  if (isEqual && children.length === container.children.length) return;
  const key = container.querySelector(":focus")?.getAttribute("data-key");
  container.replaceChildren(...children);
  const focused = key && container.querySelector(`[data-key="${CSS.escape(key)}"]`);
  if (focused instanceof HTMLElement) focused.focus({ preventScroll: true });
}

/**
 * @param {HTMLFormElement} form
 * @param {() => unknown} handleSubmit
 */
export function bindForm(form, handleSubmit) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit();
  });
}

/**
 * Reports the outcome of an action at the bottom of the window, until the next action.
 * @param {string} text
 */
export function showNotice(text) {
  const button = createButton("Dismiss", clearNotice, { class: "quiet" });
  getElement("notice", HTMLElement).replaceChildren(createElement("span", {}, text), button);
}

export function clearNotice() {
  getElement("notice", HTMLElement).replaceChildren();
}
