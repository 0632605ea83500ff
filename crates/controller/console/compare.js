// The dialog that compares two branches.

/** @import { BranchContext } from "./view.js" */
import { streamEntries } from "./api.js";
import { createField, createSelect, createTextInput, Dialog } from "./dialog.js";
import { createElement, createParagraph, createTable } from "./dom.js";
import { formatColumns, formatCount, formatQuantity } from "./format.js";
import { findBranch, findOriginName } from "./lineage.js";
import { readView } from "./view.js";

/**
 * @typedef {Record<string, string | null>} Columns
 * @typedef {{change: keyof typeof CHANGE_CLASSES, old: Columns | string | null,
 *   new: Columns | string | null}} Difference
 *
 * @typedef {object} DiffEntry
 * @property {Difference & {object_type: string, name: string}} [schema]
 * @property {Difference & {table: string, key: Columns}} [row]
 *
 * @typedef {object} DiffSummary
 * @property {number} schema_difference_count
 * @property {({table: string} & Record<`${typeof ROW_STATES[number]}_row_count`, number>)[]} tables
 */

const LISTED_DIFFERENCES_MAX = 200;
const VALUE_LENGTH_MAX = 1000;
const CHANGE_CLASSES = { missing: "removal", changed: "change", added: "addition" };
const ROW_STATES = /** @type {const} */ (["missing", "changed", "added"]);
/** A name ends at a comma outside double quotes. */
const TABLE_NAME = /(?:"[^"]*"|[^,])+/g;

/** @param {BranchContext} context */
export function openCompareDialog(context) {
  const { tenant, branch, branches } = context;
  const names = branches.map(({ branch }) => branch);
  const newName = branch === "main" ? branch : findOriginName(context);
  const oldName = newName === branch ? names.findLast((name) => name !== branch) : branch;
  const oldSelect = createSelect("compare-old", names, oldName);
  const newSelect = createSelect("compare-new", names, newName);
  const databaseInput = createTextInput("compare-database", {
    value: readView().database || "app",
    required: "",
  });
  const tablesInput = createTextInput("compare-tables", {
    placeholder: "orders, customers",
    autofocus: "",
  });
  const report = createElement("div", {
    id: "compare-report",
    class: "report",
    "aria-live": "polite",
  });

  const compareBranches = async () => {
    report.replaceChildren();
    const tables = (tablesInput.value.match(TABLE_NAME) ?? [])
      .map((name) => name.trim())
      .filter(Boolean);
    const body = {
      old_branch: oldSelect.value,
      new_branch: newSelect.value,
      database: databaseInput.value.trim(),
      tables,
    };
    /** @type {(Node | string)[][]} */
    const rows = [];
    let differenceCount = 0;
    /** @param {DiffEntry} entry */
    const addEntry = ({ schema, row }) => {
      if (++differenceCount > LISTED_DIFFERENCES_MAX) return;
      if (schema) rows.push(renderDifference(`${schema.object_type} ${schema.name}`, schema));
      if (row) rows.push(renderDifference(`${row.table} ${formatColumns(row.key)}`, row));
    };
    const expected = {
      ...findBranch(context, body.old_branch),
      replaced_branch_id: findBranch(context, body.new_branch)?.branch_id,
    };
    const options = { body, expected, signal: dialog.signal };
    const summary = await streamEntries(["tenants", tenant, "diff"], options, "summary", addEntry);
    report.append(...renderSummary(summary));
    if (differenceCount === 0) return;
    const suffix =
      differenceCount > rows.length
        ? `: the first ${rows.length} of ${formatCount(differenceCount)}`
        : "";
    report.append(
      createElement("h3", {}, `Differences${suffix}`),
      createTable("differences", ["Change", "Object", "Old", "New"], rows),
    );
  };

  const fields = createElement(
    "div",
    { class: "columns" },
    createField("Old branch, with the good data", oldSelect),
    createField("New branch", newSelect),
    createField("Tables whose rows to compare (optional)", tablesInput),
    createField("Database", databaseInput),
  );
  // A report must not stay beside values that it was not made from.
  fields.addEventListener("input", () => report.replaceChildren());
  /** @type {Dialog} */
  const dialog = new Dialog({
    title: "Compare branches",
    content: [fields, report],
    submitLabel: "Compare",
    handleSubmit: () => dialog.runRequest("Comparing", compareBranches),
    isWide: true,
  });
  dialog.cancelButton.textContent = "Close";
}

/**
 * @param {string} objectName
 * @param {Difference} difference
 */
function renderDifference(objectName, { change, old: oldValue, new: newValue }) {
  const values = [oldValue, newValue].map((value) => {
    const text = typeof value === "string" ? value : formatColumns(value ?? {});
    return createElement(
      "code",
      {},
      text.slice(0, VALUE_LENGTH_MAX),
      text.length > VALUE_LENGTH_MAX ? "…" : "",
    );
  });
  return [
    createElement("span", { class: `badge ${CHANGE_CLASSES[change]}` }, change),
    objectName,
    ...values,
  ];
}

/** @param {DiffSummary} summary */
function renderSummary({ schema_difference_count, tables }) {
  const note =
    tables.length === 0
      ? "No rows were compared: name the tables whose rows to compare."
      : "Missing rows are only in the old branch, and added rows only in the new one.";
  const rows = tables.map((table) => [
    table.table,
    ...ROW_STATES.map((state) => formatCount(table[`${state}_row_count`])),
  ]);
  return [
    createParagraph(
      `${formatQuantity(schema_difference_count, "schema difference")}${tables.length > 0 ? " in these tables" : ""}. ${note}`,
      "success",
    ),
    createTable("counts", ["Table", "Missing", "Changed", "Added"], rows),
  ];
}
