// The filtered pages of a comparison's differences.

import { createField, createTextInput } from "./dialog.js";
import { createButton, createElement, createTable } from "./dom.js";
import { formatColumns, formatCount, shortenText } from "./format.js";

/**
 * @typedef {Record<string, string | null>} Columns
 * @typedef {{change: keyof typeof CHANGE_CLASSES, name: string, old: Columns | string | null,
 *   new: Columns | string | null}} Difference
 * @typedef {(visit: (difference: Difference) => void) => Promise<unknown>} DifferenceSource
 */

const PAGE_SIZE = 200;
const CHANGE_CLASSES = { missing: "removal", changed: "change", added: "addition" };

export class DifferenceList {
  #kindSelect = createElement("select", { id: "compare-kind" }, new Option("All", ""));
  #textInput = createTextInput("compare-filter", { placeholder: "id=42" });
  #ignoredInput = createTextInput("compare-ignored", { placeholder: "updated_at" });
  #page = createElement("div", { class: "report" });
  #filters = createElement(
    "div",
    { class: "columns filters" },
    createField("Change", this.#kindSelect),
    createField("Key or name contains", this.#textInput),
    createField("Ignore these columns", this.#ignoredInput),
  );
  element = createElement("div", { class: "report" }, this.#filters, this.#page);

  /** @param {(firstIndex: number) => unknown} requestPage Calls `showPage`. */
  constructor(requestPage) {
    this.requestPage = requestPage;
    for (const kind of Object.keys(CHANGE_CLASSES)) this.#kindSelect.add(new Option(kind, kind));
    this.#filters.addEventListener("change", () => requestPage(0));
    // Enter would submit the dialog, which starts another comparison.
    this.#filters.addEventListener("keydown", (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      requestPage(0);
    });
  }

  /** Returns a function that drops the ignored columns, or returns `null` for a hidden difference. */
  #buildFilter() {
    /** @param {string} text */
    const normalizeText = (text) => text.toLowerCase().replace(/["'\s]/g, "");
    const [kind, text] = [this.#kindSelect.value, normalizeText(this.#textInput.value)];
    const ignoredNames = this.#ignoredInput.value.split(",").map(normalizeText);
    /** @param {Difference["old"]} value */
    const dropColumns = (value) => {
      if (value === null || typeof value === "string") return value;
      const isKept = (/** @type {string} */ name) => !ignoredNames.includes(normalizeText(name));
      return Object.fromEntries(Object.entries(value).filter(([name]) => isKept(name)));
    };
    return (/** @type {Difference} */ difference) => {
      const { change, name } = difference;
      if ((kind && change !== kind) || !normalizeText(name).includes(text)) return null;
      const values = { old: dropColumns(difference.old), new: dropColumns(difference.new) };
      const isEmpty = Object.values(values).every((it) => Object.keys(it ?? {}).length === 0);
      const isIgnored = change === "changed" && typeof values.old === "object" && isEmpty;
      return isIgnored ? null : { ...difference, ...values };
    };
  }

  /**
   * @param {DifferenceSource} visitDifferences
   * @param {number} firstIndex Among the differences that pass the filters.
   */
  async showPage(visitDifferences, firstIndex) {
    const applyFilter = this.#buildFilter();
    /** @type {(Node | string)[][]} */
    const rows = [];
    let count = 0;
    this.#page.replaceChildren();
    await visitDifferences((difference) => {
      const filtered = applyFilter(difference);
      if (filtered && count++ >= firstIndex && rows.length < PAGE_SIZE)
        rows.push(renderDifference(filtered));
    });
    const endIndex = firstIndex + rows.length;
    /** @type {(label: string, index: number) => HTMLElement} */
    const createPageButton = (label, index) => {
      const id = `compare-${label.toLowerCase()}`;
      const button = createButton(label, () => this.requestPage(index), { id });
      button.hidden = index < 0 || index >= count || index === firstIndex;
      return button;
    };
    const range = `${formatCount(firstIndex + 1)} to ${formatCount(endIndex)} of ${formatCount(count)}`;
    this.#page.replaceChildren(
      createElement(
        "div",
        { class: "toolbar" },
        createElement("h3", {}, count > 0 ? `Differences ${range}` : "No difference matches"),
        createPageButton("Previous", firstIndex - PAGE_SIZE),
        createPageButton("Next", endIndex),
        createPageButton("Last", Math.floor((count - 1) / PAGE_SIZE) * PAGE_SIZE),
      ),
      createTable("differences", ["Change", "Object", "Old", "New"], rows),
    );
  }
}

/** @param {Difference} difference */
function renderDifference({ change, name, old: oldValue, new: newValue }) {
  const values = [oldValue, newValue].map((value) => {
    const text = typeof value === "string" ? value : formatColumns(value ?? {});
    return createElement("code", {}, shortenText(text));
  });
  return [
    createElement("span", { class: `badge ${CHANGE_CLASSES[change]}` }, change),
    name,
    ...values,
  ];
}
